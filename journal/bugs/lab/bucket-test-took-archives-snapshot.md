# A test of a bucket's snapshot went on before the bucket had one

**Found by** CI, in `TestStatesLostPastALossMendFromASnapshotInABucket`.

**How it showed.** `audit --since` said "no pack has position 0".

**Cause.** The test waited for the line "a snapshot has been stored". Since nodes without a bucket keep a snapshot in their archive, a slow run has that line before the node gets its bucket.
The period then began before the bucket's snapshot. With that order forced, 3 runs of 3 failed.

One of those failed in another way, which showed a second race. The test took "one pack is waiting" to mean that the period was in the bucket. But a node that lags at its stop has not packed the period at all.
My first cure, to wait for the packs, hung for that reason: a node packs only when it stops, or when its log fills.

**Fix.** The test always waits for the archive's snapshot, and then for the bucket's. It stops the network until the node has packed the period, and waits until the bucket lists those packs. Its assertions are the same. 12 runs of 12 then passed on crowded cores.

**Where else.** `TestOldHistoryLivesInRealBuckets` took 0 or 6 bytes as written, after one failure. It now waits for the node to claim its bucket, and demands the 6.

I missed `startWithBuckets`, and CI later failed there: two nodes had stopped before their last certificates were synced. Each replayed 1,141 entries at its next start, and so lacked its last full packs. [A clean stop now syncs them](../storage/clean-stop-leaves-last-certificate.md), so these tests stop the network only once.
