# A plan that dropped an order left out the packs which that order had made void

**Found by** a model's reading of [an earlier fix](fixes-that-held-only-for-their-scripts.md).

**How it showed.** A planner with an installed order pooled an export from before it and a disk's packs, and forgot `--replaces`. The plan replaced the order, and lacked the packs' writes.

**Cause.** A base had to reach an order only if the pool had noted that it passed something over. Disks and receipts made that note, and packs and snapshots did not.

**Fix.** Packs and snapshots now make the note too, so the plan is refused and names `--replaces`.

**A first attempt went too far.** It dropped the note, and had every base reach every installed order. That refused a plan from a bucket whose last pack ends before the order, though `--replaces` could have added nothing.
The script `rcv5-replaced-orders-pack-spoils-bucket` caught it.

**Test.** `TestAPlanPassesOverNoPackOrSnapshotOfAnOrderThatItDrops`. Its case of packs failed on the old code.

**Cost.** After a recovery, a plan lists each source's packs twice.
