# A peer's volume of 0.1.0 can pass at the upgrade

**Found by.** The author of the rule, by reasoning. It has not been shown on real processes.

**How it shows.** A peer's volume, or a block copy of it, is mounted in the place of a node's own before its first start on a later release. It is trusted if it was written within a
second of the node's last signature, and its stamp is within 32 syncs. Two stopped volumes that only trade places leave every write on as many disks. A copy does not, and can lose the last writes.

**Cause.** Nothing that 0.1.0 wrote names its node, and a mount keeps the times of the files.

**What was tried.** Trusting no disk of 0.1.0, so that each compares logs with every voter. That is safe against one such copy, but two upgraded nodes of three then commit nothing while the third runs 0.1.0, and a ledger with one dead voter
could never resume. No rule on the node alone does better: its own disk, had it lagged, and the copy of a peer that lagged can have the same bytes and times.

**Why no whole fix exists.** Let n1 be down, and n3 lag. In one run n2 has its own disk, and the last write never reached it. In another it signed that write with n1, and has an earlier
snapshot of n1's volume, whose count of syncs was ahead of its own. Stamp, counter, entries and times can be the same in both, and 0.1.0 can no longer be made to write more. n2 and n3 must resume in the
first run, or an upgrade with one dead voter would end the ledger. So they resume in the second.

**What would only narrow it.** Nodes could tell each other the identity of their folders, and count two equal ones once. That catches a copy only where its original is in the same majority. It does nothing in the two runs above, so it was not built.

**Test.** `TestKnownIssueAPeersVolumeThatStoppedInStepPassesAtTheUpgrade`, which is expected to fail.

**Fixed in 0.4.0.** Every disk of 0.1.0 is now [in doubt](../../decisions/a-counter-that-old-releases-cannot-open.md#disks-of-010) until the voters have compared their logs, or its operator vouches for it.
