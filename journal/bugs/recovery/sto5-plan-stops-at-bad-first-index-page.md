# A plan stopped at a pack whose index had a damaged first page

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** One wrong bit there ended the base at 3,743 of 4,799 sound entries. The plan did say so.

**Cause.** [The scan](ops5-plan-drops-pack-with-bad-index.md) took the tree's edge from the pack before only if no page at all was sound. A later page need not have that edge.

**Fix.** It asks the pack before whenever the edge is incomplete.

**Test.** `TestAPlanReadsAPackWhoseFirstPageAloneIsDamaged` failed on the old code.

**Cost.** None.
