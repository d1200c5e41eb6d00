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

**What the trail cannot show** (`fork-past-last-root`). A cursor within the base goes on if the fork began after the last root that its profile has within the base. An ordinary loss leaves that profile the same evidence. It is [an open bug](../../checks/history-of-0.6.0.md), since the last rejected option would end it.
[A patch](reader-of-dropped-fork-misled.patch) takes that option, and passes the client's tests of cursors. It is not applied, since two drills fail with it: `TestOnlyAnExportIsLeft` and `TestAFeedHandsOnNothingThatIsKnownToBeVoid`.
Neither has a fork, and each reader was told to undo its whole history, since its profile had no root within the base. The drills and the bug's test demand opposite answers from the same evidence.
So either that promise of the manual goes, or the evidence must grow: the order names the fork, or a cursor carries the root at its own position.
A cursor that another profile has read is judged by the order alone.

**Tests.** `TestAReaderOfTheLongerSideOfAForkThatWasGivenUp`, and those of `client/internal/trail`. [A session is warned too](install-misses-dropped-fork.md).
