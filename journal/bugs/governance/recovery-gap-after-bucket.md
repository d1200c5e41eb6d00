# A disk and its own bucket did not add up to the whole history

**Found by** an independent drill, by a model. No release had it.

**How it showed.** The planner pooled a node that had dropped four packs, and a bucket that held all four. The plan said that the pool lacked a part of the history, and started at the node's state.
So every member had to sign with `--accept-loss`, which also silences the objection to a true loss. With a damaged state there would have been no plan at all.

**Cause.** A source was read only as far as its last root entry. That was position 1,047,925 in the bucket, and the disk began at 1,048,576.

**Fix.** Packs hold only committed entries, so they are read to their end when a longer log goes on from there.

**Test.** `TestADiskAndItsDroppedPacksAreTheWholeHistory`.
