# Damage to the last frames of a majority's logs stopped writes

**Found by** the work on [damage](../../decisions/damage-and-disks.md), by a model.

**How it showed.** While all were down, a bit flipped in a frame that no later certificate covered, on two voters of three. Both lost their stamps, and waited to be confirmed
by a majority that did not exist. The third held every entry. An idle node writes a frame every 2 s, so the frame may even have been empty.

**Cause.** The counter told a node that it had lost something, but not what.

**Why comparing every voter's log is not enough.** That serves [disks of unproven owner](../../decisions/whose-disk.md), where one disk at most is out of place. Here the damaged
nodes are a majority, so they alone may have signed what their last frames held. A client can then hold a receipt for a write that is in no log. The best log looks
the same whether or not that happened, and going on from it would be [the fork of a lost majority](majority-of-disks-lost.md).

**Fix.** Each advance of the counter also keeps the node's *reach*: its term, and the term and size of its log. A node that is cut short hears every voter, and then votes only for a log that
reaches that far, as it would have without the damage. It counts once its own log does. Hearing every voter guards against a counter that was copied with the disk.

**The first attempt forked the ledger.** 291d935 was this fix without the next paragraph. It passed on real processes, and in 12,000 seeds. An independent test, by a model, then put the node's true log back
after its vote, as the manual advises. The vote was on the other disk alone, so the counter trusted this one at its old term. One position got two valid receipts, and 51bdab6 undid the fix.

We had considered losing that vote only through a second damage, and called that negligible. We did not think of a *better* disk coming back. The simulator's check `stamped-first` forbade this
very vote, and we had loosened it to let the fix through.

**The second attempt** rests on [the counter keeping every vote that no stamp covers](unproven-vote-forgotten.md). `stamped-first` lets a vote precede the stamp only if the counter knows of it, and fails any trusted start
in an earlier term. The tester's four scripts, which forked the ledger in 9 runs of 9, now hold.

**Tests.** `TestAMajoritysLastFramesAreDamagedWhileAllAreDown` has real processes. `cutshort_test.go` in the simulator has the stories, and two weathers: one damages last frames, and one puts whole disks back after a vote.
With the noted vote ignored, the story of the fork breaks `leader-complete`, and that weather fails in about one seed of 12.
The expected failure for a restored majority now has copies that are 40 writes old. Its former case, of one write, passes as a plain test.

**Cost.** Each write of the counter holds 56 more bytes of its page. It is still one write and one sync.

**What stays open.** If no sound voter has what the damaged frames held, nobody is elected, since a receipt for it may exist. That is a [lost majority](majority-of-disks-lost.md).
A node that has also lost [a change of voters](cut-short-waits-for-retiree.md) first takes a snapshot.
