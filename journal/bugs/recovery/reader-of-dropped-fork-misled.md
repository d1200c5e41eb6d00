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

**What remains.** If neither the planner nor a signer pools a copy of the other side, the order names no fork, and only the trail can show it (`fork-that-nobody-pools`). That counts as a bug, since cursors with roots could show it. A signer whose only evidence is its session's root is warned, and can accept that as a loss. Clients of 0.5.0 do not read the number.
No small fix exists. With today's cursors the reader has the same evidence as a lagging one after an ordinary loss, which must go on. So each cursor would need the tree's root at its position.
That takes a proof with every page of a member's feed, a new form of cursor in the SDK, the gateway and the book, and a proof from the new nodes when a reader resumes. Stored cursors would stay as they are.

**Tests.** `TestAReaderOfTheLongerSideOfAForkThatWasGivenUp`, `TestAReaderWithinTheBaseWhoseProfileHasNoRootOfTheFork`, `TestAnOrderNamesTheForkThatItGivesUp`, and those of `client/internal/trail`. [A session is warned too](install-misses-dropped-fork.md).
