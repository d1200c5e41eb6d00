# A young joiner that loses its log counts as an empty disk (open)

**Found by** an independent test of [the fix for a retired voter](bug-cut-short-waits-for-retiree.md), by a model.

**How it shows.** Two voters of three have just joined a quiet ledger, and lose their log files while all are down. No write commits, though the third has everything. Founders that lose the same files resume. 3 runs of 3, and the same before that fix.

**Cause.** By the code, a joiner's first base names no frame, so a missing log shows no damage. The node is then an empty disk, and [a majority of those cannot go on](bug-r19.md).

**What was tried.** Nothing. The fix would change which disks may vote, and such changes have forked the ledger before.

**Test.** The script `young-voter-without-log` is expected to fail.
