# After a recovery from buckets alone, entries before an accepted loss cannot be proved

This bug is open.

**Found by** a model, in looking for [the same mistake](ops7-install-drops-hashes-of-lost-range.md) elsewhere. On real nodes, the entries 0 to 95 stayed missing beside a loss of 96 to 127.

**How it shows.** A bucket has the short packs on both sides of a lost range. A new node takes back the later one, but not all of the earlier. At most the entries from the segment's start up to the range stay missing. The rows of the state are kept.

**Cause.** The proofs of those entries need the hashes of the lost range. The later pack's index has only its own edge, which may join the range with the entries before it. The old nodes had the hashes on their disks, and nothing puts them in a bucket.

**What helps.** A recovery that starts at a disk's state carries the hashes, and `node fill` takes them from an export.

**What was tried.** The node now learns all hashes in the indexes of short packs, which is not enough. A fix needs a new kind of object in the bucket, with the hashes of each accepted loss, for `LearnHashes` to check.

**Test.** `TestPartsComeBackFromABucket` has the expected failure.
