# `node fill` reports success though the bucket cannot give its packs

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** All buckets gave 8 KB a second, or had a flipped bit in their pack. `node fill` took nothing, said that the node had no known hole, and exited 0. No node could then give the old history.

**Cause.** [The fix that lets an export stand in for a bucket](disk4-dead-bucket-hides-returned-history.md) took a listing, and one byte of one pack, as proof of all packs.

**Fix.** It reads each pack that is only in the bucket, and checks it against the node's tree, as it does the disk. A damaged or lost pack comes from the export. Once the bucket itself fails, so do all that are left.

**Where else.** A running node's probe also reads one byte, but it reads a pack again whole once a reader or its scrub has failed on it.

**Test.** `TestAPackIsGivenOnlyIfAllOfItIsSound` tests the new function, so it cannot run on the old code.

**Cost.** `node fill` reads all remote packs, one at a time, while the node is stopped. That takes hours for terabytes, so the manual recommends the link for a large bucket.
