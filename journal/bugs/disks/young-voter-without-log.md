# A young joiner that loses its log counts as an empty disk

**Found by** an independent test of [the fix for a retired voter](cut-short-waits-for-retiree.md), by a model.

**How it shows.** Two voters of three have just joined a quiet ledger, and lose their log files while all are down. No write commits, though the third has everything. Founders that lose the same files resume. 3 runs of 3, and the same before that fix.

**Cause.** By the code, a joiner's first base names no frame, so a missing log shows no damage. The node is then an empty disk, and [a majority of those cannot go on](majority-of-disks-lost.md).

**Fix.** A new ledger makes its log at its first opening, so a base with no log means that the log is gone. Unless the counter trusts the base's stamp, such a disk now counts as
[cut short](last-frames-of-a-majority-damaged.md), as a founder's does. It hears every voter, and votes only for a log that reaches as far as its counter. We first meant to save a base after the first frame. That would not have been
enough, since a base names a frame only while some entry is uncommitted.

**What stays.** If such a node stores new entries and dies before it counts, its disk is an old one, and needs the others or `node vouch --for counter`.

**Test.** `TestYoungVotersThatLoseTheirLogsResumeBesideALogThatHasAll` has real processes. Before the fix nobody led.
