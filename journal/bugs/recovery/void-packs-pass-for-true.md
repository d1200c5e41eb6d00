# Void packs in a bucket passed for the true ones

**Found by** the drill of two recoveries in a row, `TestTwoRecoveriesInARow`, in its first runs. There were two bugs, and both went by positions alone.

**A node did not upload a true pack where its bucket had a void one.** It reported that nothing was waiting. The second recovery, from that bucket, found no copy of the entries just after the first order.
Only a random scrub, or the reading before a drop, would have set that right. Now, on a recovered ledger, a pack that the node did not make counts only once its last bundle has been checked against the node's tree.
That costs about two small reads for each such pack that is also on the disk, at each start. The test is `TestAVoidPackIsNoCopyOfItsSegment`, which fails with the check turned off.

**Void packs past a gap were not passed over.** `StandingPacks` followed the void branch from the order's position, pack by pack. But a node uploads its newest pack first, so a disaster under load leaves gaps.
`audit` then called a sound bucket void, and a plan could not get past the void packs. The drill failed so in 3 of 4 runs.
Now each pack is judged by itself: by a write that lies past an order and is dated before it, or by a void waypoint.
The test is `TestAVoidPackPastAGapIsPassedOver`, which fails without the fix.

**A wrong guess.** I first took the second bug for a true gap in the bucket, and changed how the drill cuts the bucket short. A listing of the packs that passed for standing showed two for most segments.

**The first fix looked only at the last packs, and at any that overlap.** [That was too little](void-pack-among-true-ones.md).
