# After a recovery, a sound pack before a wholly lost pack is unusable

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** P166 and docs/recovery.md: the older entries can be given to a new node by its bucket, or by copying packs into its archive.

**Case.** Four nodes have dropped two full packs. The second is deleted from all buckets, and the members accept that loss. The first still gives receipts.
The members recover from all four buckets. No new node then holds 0 to 262143, and the node that was asked is not ready. Copying the sound pack into an archive does not help.
With `--disk` a sound data folder is pooled too. The result is the same, and the plan lists no loss.

**Cause, by the code.** The first pack's proof needs the hash of the lost segment.
- The bucket has an outline for it. But only `salvage` reads outlines, and `chooseSalvage` skips a segment that has no short or void pack. So `CanCheck` stays false for the earlier segment.
- The disk has the hash too. But `newestOn` in `pool/earlier.go` carries it only as the proof of the bundle before the hole, and that bundle lies in a dropped pack.

By the code, all packs under the same subtree of the edge are hit, which can be many.

**Runs.** It showed in 2 of 2, one of them with `--disk`. `--control` loses the first pack, and holds. With `BUNDLE=400000` or `BUNDLE=524256` only 32 entries are lost, and the first pack gives receipts. A run takes about 3 minutes, and needs `weed`.

**Fix.** A node reads the bucket's outlines whenever it lacks more than the accepted losses, and outlines reach up to the tree's edge. The base also [carries the hashes of all packs](../../decisions/keepers.md#the-hashes-of-lost-packs) that a pooled disk knows, which covers a pack that is missing with no vote.

**Limit.** If 0.5.0 accepted the loss of three or more whole packs in a row, and every disk is lost before the upgrade, a hash may be in no bucket.

**Tests.** `TestAfterARecoveryALostPackStrandsNoEarlierOne` and `TestABaseCarriesTheHashesOfEarlierPacks`.
