# After a small accepted loss, buckets could restore nothing past it

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Four voters lost 32 recent entries, and the members accepted that. The ledger grew to 800,000 entries, and then all disks were lost. A plan from four sound buckets ended at 258,128.

**Cause.** A bucket got only full packs, and a segment with a loss never has one. The snapshot from after the loss lay in that segment, so no replay could start from it.

**Fix.** The node uploads what is left of such a segment as short packs, once the segment has ended. It also uploads the segment of its snapshot up to 4,096 entries past the snapshot.
Without that, a loss in an old segment would leave the bucket useless until the snapshot's segment had filled. Each short pack is checked against the tree, and read back. The node drops none of them from its disk.

**A failed attempt.** Uploading the sound files of the segment gave nothing: a node keeps a damaged pack as it is, and serves the rest of it. So the short pack is made from the bundles, on its way out.

**Rejected.** A second snapshot after the segment's end would have saved the state, but not the segment's other entries.

**Where else.** After a recovery, a listed short pack may be void, so only those that the node has itself stored since its start count.

**Test.** `TestPastALossTheBucketGetsAllThatIsLeftUpToTheSnapshot` failed while either kind of short pack was missing.

**Cost.** Only ledgers with an accepted loss pay: the start of each segment that has a snapshot is stored twice. The random checks of the bucket cover only full packs.
