# A plan that dropped an order left out the packs which that order had made void

**Found by** a model's reading of [an earlier fix](fixes-that-held-only-for-their-scripts.md).

**How it showed.** A planner with an installed order pooled an export from before it and a disk's packs, and forgot `--replaces`. The plan replaced the order, and lacked the packs' writes.

**Cause.** A base had to reach an order only if the pool had noted that it passed something over. Disks and receipts made that note, and packs and snapshots did not.

**Fix.** The note is gone. A base must reach every installed order that `--replaces` does not name.

**Test.** `TestAPlanPassesOverNoPackOfAnOrderThatItDrops` failed on the old code.

**Cost.** To give up an order always takes `--replaces`.
