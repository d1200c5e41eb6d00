# After a recovery from a bucket, the kept entries of its last pack were called lost

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members recovered from a bucket's snapshot, and the new nodes took four buckets over. `status` said that no node held 38,304 entries before the snapshot, though they were sound in every bucket.

**Cause.** A base ends at a root entry, so the end of the last pack is nearly always void. A node took nothing from a pack that reached past its archive, and later only from one whose index led to its own tree or was damaged.

**Fix.** `Ledger.Salvage`, which served only damaged packs, now takes the bundles that match the tree from a void or short pack too. It reads the index first, and the records only if one of them fills a hole.
The keeper runs it for a segment with holes that has such objects, and again every five minutes while they reach into a hole.

**Rejected.** The base could carry those entries. But that helps only if the bucket was pooled, and does nothing for bases that exist already.

**Where else.** No node read the short packs that a bucket gets past a loss, so their entries were called lost in the same way. A void pack also kept a node from uploading the short packs of its segment. Both are fixed.

**A wrong guess.** The first version passed over every page that leads to its segment's hash. The pages of a short pack that ends a segment do that too.

**Tests.** All three cases of `TestKeptEntriesComeBackFromAVoidPack` failed on the old code. `TestPartsComeBackFromABucket` and `TestAVoidPackDoesNotStandInForParts` failed on the first version.

**Cost.** While a hole stays, the node reads the index of each such object in it every five minutes, and the whole object if its index is damaged there.
