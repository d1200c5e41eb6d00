# A node that got a bucket during a migration kept its old files, and read the bucket without pause

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** A node of 0.3.0 was upgraded and given a bucket at the same restart. Its `*.entries-old` files stayed for good, and it downloaded the same packs at 105 MB a second.

**Cause.** The keeper dropped a new full pack before tidying had retired the old file. A drop removed only packs, and tidying removes a file only if a pack on the disk covers it. The old file still served the segment,
so the keeper read the pack back to drop the segment again, and again.

**Fix.** A drop removes every file that serves the segment, or fails and rests. It has just checked all of the remote pack against the tree, so those files hold nothing more.
Tidying then removes the segment's drafts and its old index. Files of another history stay, as before. A node that 0.4.0 has left in this loop reads each pack once more, and ends it.

**Test.** `TestADroppedSegmentLeavesNoOldFileOrDraft` failed on the old code, with all three kinds of file left.

**Cost.** None.
