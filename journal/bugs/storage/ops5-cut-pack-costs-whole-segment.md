# A pack that had lost its end on every node cost all its entries

**Found by** a review of the design, and shown on real nodes by an independent test of the operator's tools. Both were by a model.

**How it showed.** The same pack lost 500 KB on four nodes. The files still held 260,896 whole entries, and `status` called all 262,144 lost.

**Cause.** The proof of an entry needs the hashes of all that follows it. Within a pack, only the index at its end had those.

**Fix.** The file `ledger/pages` keeps the hash of each 4,096 entries apart from the packs (`ledger/pages.go`). It is read only when a scan cannot prove what it has found, and a hash counts only if it leads to the tree's.
Each inspection fills it in for a few packs on the disk, also for those of earlier releases. A remote pack is covered before it is dropped or, if 0.4.0 dropped it, when the node next checks a piece of it.

**Ways not taken.** A waypoint before the cut would show that the entries were committed, but would give them no proof under a later certificate. The hash of every bundle would take 256 KB for each full pack,
also on a node whose history is in a bucket. In `roots`, which is in memory and is rewritten whole, even the pages' hashes would be millions.

**Test.** `TestDamageToTheLastCopyOnADiskCostsNoSoundPart` failed on the old code for the cut in the records.

**Cost.** 2 KB for each full pack, and a few more syncs for each pack of 8,192 entries or more. Earlier releases ignore the file.
The unit that a cut destroys is now the 4,096 entries around it, as a wrong bit destroys 32. So up to 4,064 whole entries before the cut still need an export or another copy.
