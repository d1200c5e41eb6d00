# One wrong bit in the last copy of a pack, in a bucket, cost up to 262,144 entries

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Three buckets had lost a pack, and the fourth had one wrong bit in it. `status` called 131,072 entries lost, and the members could accept that. With the bit in the index it was all 262,144.
The same file on a disk cost 32 entries, or none.

**Cause.** `Restore` copied only the records that sound pages of the index led to. It never learned the hash of what it left out, so the sound entries before that had no proofs.

**Fix.** After it has met damage, it learns every true hash of the index. If a damaged page describes a hole, it scans the object's records with the code that scans a file, and takes those that the tree proves (`ledger/remotescan.go`).
Their waypoints are checked, as those of any remote pack are.

**A way not taken.** Copying the object into the archive would have reused more code. But it would have put waypoints from an untrusted bucket on the disk unchecked, and another copy there at each try.

**Where else.** A recovery's plan had [the same gap](../recovery/ops5-plan-drops-pack-with-bad-index.md). `audit` calls a damaged pack a fault, which is its job.

**Test.** `TestDamageToTheLastCopyInABucketCostsNoSoundPart` failed on the old code for each of its six harms. Its twin holds a disk to the same results.

**Cost.** While a hole lies under a damaged page, each try reads the whole object. The tries slow down to one in five minutes.
