# A reader of the side of a fork that a recovery gave up was told too little

**Found by** a review of an earlier fix, by a model.

**How it showed.** If that side was the longer, a cursor past the base was told to undo from the base's end, though the fork began earlier. A cursor between the fork and the base's end was told nothing.

**Cause.** An order does not say where a fork began. A profile kept only its newest root, which lay past the base, where an ordinary loss differs too.

**Fix.** A profile also keeps a *trail* of about 256 verified checkpoints, which thins with age. A reader past the base keeps only what lies under the newest one that the order lists or the new nodes prove.
So it may be told to undo too much, and never too little. The excess is at most the gap between two of its checkpoints. A reader within the base is refused if one of them differs from the base.

**Cost.** One file of up to 11 KB, which is written in the background with `checkpoint`. A refusal may need a receipt from a node, so `Resume` waits up to 2 s for that, and otherwise leaves the refusal to the first read.

**Rejected.**
- To call all of a reader's history doubtful whenever its newest root lies past the base. That told every reader of an ordinary recovery to undo everything. It is now said only if no root of the profile is kept, as for one that only 0.5.0 has used.
- To take roots from each event's path. The pages of a member's feed have no paths.
- To refuse a cursor within the base unless a proved root lies past it. That would stop lagging readers after an ordinary recovery, which the manual promises to go on.

**What the trail cannot show** (`fork-past-last-root`). A cursor within the base went on if the fork began after the last root that its profile had within the base, or if another profile had read it.
An ordinary loss leaves a profile the same evidence. A patch that took the last rejected option failed two drills with no fork, whose readers were told to undo everything. So the evidence had to grow.

**Second fix: the order names the fork.** The planner gives a source of the other side with `--dropped`. The plan compares that source's tree with the base's at sizes that thin with age, and names the largest at which they match.
Clients refuse every cursor past that size, on either side. A signer makes the same comparison with its own nodes and evidence, and cannot sign a plan that names no fork or too late a one.
The number stands in the set that [names the signers](two-orders-of-one-plan.md), so no version of `apply` and neither verifier changes.

**Rejected for it.**
- A cursor that carries the root at its own position. It would also show forks that nobody knows of, but the pages of a member's feed have no paths, and stored cursors have no root.
- A position that the planner types. One that is too large would mislead readers in silence.
- A mere flag, with the trail to say where. A cursor may have been read by another profile, on the other side.
- A new field in the order's details. The frozen versions of `apply` refuse one.

**Third fix: cursors carry roots** (`fork-that-nobody-pools`). If nobody pools the other side, the order names no fork, and a reader had the same evidence as one that lags after an ordinary loss. So the cursor itself now has *marks*: eight bytes of the root at its page's end, and of up to eight earlier trees.
After a recovery the newest mark that the new nodes prove says how much the reader keeps. Neither the order nor the profile has a say, so any gateway gives the same verdict.

We had thought that this needs a proof in every page, and so a new call. It does not. A page at the ledger's end has its root in the certificate, and for any other the receipt of its last entry gives it. That path also gives the roots where its left subtrees end, which are earlier marks for nothing.
So a feed that keeps up makes no further call, and one that lags makes one for each page.

A mark vouches for earlier pages only if they were of the same history. An honest node changes sides only if it is wiped, so a reader checks its newest mark whenever a page comes over another connection, or another client resumes it. A feed therefore also stops at a fork that nobody has noticed.

| rejected | why |
|---|---|
| The page's certificate as the only mark | A reader that lags gets certificates from far past the base, so every ordinary recovery would stop it. |
| One mark, and the profile's trail to say how far back | Another gateway's trail may be of the other side, and the reader would undo too little. |
| The same, with the profile's id in the cursor | At any other gateway, an ordinary loss would undo the whole book. |
| The tree's whole frontier | It has up to 34 hashes, and just past a power of two only one. |
| A hash of the events that were handled | To check it takes the whole feed again, and a succession changes what that selects. |
| Thinning by whole octaves, as the trail does | With nine marks it left a gap from 1 to 24 in a ledger of 36. Dropping the mark that leaves the least ratio undoes at most 16 times the loss, over 100,000 cursors that are each made from the last. |

**It costs** precision. The trail had 256 roots, and a cursor has nine. `TestTwoRecoveriesInARow` showed that at once: a stream was told to undo from 1,024 with a base of 2,174.
So a client adds the finer marks of [one of its own readers](readers-share-marks.md) that has had the cursor's newest, and a cursor that is kept in a file has them all. Only a cursor that comes to a new client is coarse. A cursor in the middle of a page that reaches past the base is refused too, and its reader does that page again. `TestVoidEventsCountBeforeTheyAreMarked` therefore now reads as the events come, and not in one page.

**What remains is a limit** (`rootless-cursor-on-unpooled-fork`). A cursor of 0.5.0 is only a number. Where its profile has no root of the fork, and no copy of that side is pooled, nothing that exists tells its reader from one that lags after an ordinary loss.
The only other answer is to have every such reader undo its whole book after any recovery. One page that is read with this release ends the case. The trail and the named fork stay, for those cursors and for sessions.

**Tests.** `TestAReaderOfTheLongerSideOfAForkThatWasGivenUp`, `TestAReaderWithinTheBaseWhoseProfileHasNoRootOfTheFork`, `TestAReaderOfAForkThatNobodyHasPooled`, `TestAReaderNeverCrossesToTheOtherSideOfAFork`, `TestAnOrderNamesTheForkThatItGivesUp`, and those of `client/internal/trail`. [A session is warned too](install-misses-dropped-fork.md).

## A second reading

Another model found that marks had brought a wrong answer back. A reader of the side that was given up could be resumed once on the side that was kept, and gain that side's marks. Those overruled even a fork that the order named, so it was told nothing.
That happened to a cursor of 0.5.0, and to one in the middle of a page that ended past the other side's size, for which only an older mark was checked.

Now no mark past a named fork counts, and a node gives a resumed cursor no page until it has as many entries as that cursor's page had. `TestAReaderThatIsResumedOnTheOtherSideOfAForkIsTold` failed in all three cases before.

The argument for the limit holds: a number alone cannot show a side. These cases belong to it too, if nobody has pooled the other side. They were read, and not played.

- A bare position is as rootless as a cursor of 0.5.0.
- A page that is read with this release ends the case only if it comes from the reader's own side. From the other, it gives the cursor roots that vouch for what the reader never saw.

Two further gaps are no limits, and each takes a second fault beside an unnamed fork. A running client checks sides only when the node's *name* changes, so it misses a move to a clone at the same address. And a mark within an accepted loss counts as kept, since no node can prove otherwise.
