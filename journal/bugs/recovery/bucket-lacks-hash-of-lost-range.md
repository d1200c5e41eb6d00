# After a recovery from buckets alone, entries before an accepted loss cannot be proved

**Found by** a model, in looking for [the same mistake](ops7-install-drops-hashes-of-lost-range.md) elsewhere. On real nodes, the entries 0 to 95 stayed missing beside a loss of 96 to 127.

**How it showed.** A bucket had the short packs on both sides of a lost range. A new node took back the later one, but not all of the earlier.

**Cause.** The proofs of those entries need the hashes of the lost range. The later pack's index has only its own edge, which may join the range with the entries before it. Only the old nodes' disks had the hashes.

**Fix.** A node stores an *outline* of each such hole in its bucket, and keeps it sound. A node that searches short packs first takes from the outlines those hashes that lead to its own tree, so a void outline does no harm.

**What failed.** To learn all hashes in the indexes of the short packs was not enough.

**Test.** `TestPartsComeBackFromABucket` had the expected failure, and now has a true outline and a void one. After a recovery of four real nodes from buckets, the entries on both sides of a loss had receipts.

**Cost.** A new kind of object in the bucket, and up to two small reads a minute for each accepted loss.
