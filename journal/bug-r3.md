# A peer's volume of 0.1.0 can pass at the upgrade (open)

**Found by.** The author of the rule, by reasoning. It has not been shown on real processes.

**How it shows.** A peer's volume, or a block copy of it, is mounted in the place of a node's own before its first start on a later release. It is trusted if it was written within a
second of the node's last signature, and its stamp is within 32 syncs. Two stopped volumes that only trade places leave every write on as many disks. A copy does not, and can lose the last writes.

**Cause.** Nothing that 0.1.0 wrote names its node, and a mount keeps the times of the files.

**What was tried.** Trusting no disk of 0.1.0, so that each compares logs with every voter. That is safe against one such copy, but two upgraded nodes of three then commit nothing while the third runs 0.1.0, and a ledger with one dead voter
could never resume. No rule on the node alone does better: its own disk, had it lagged, and the copy of a peer that lagged can have the same bytes and times.

**Not tried.** Nodes could tell each other the identity of their folders, and count two equal ones once. That would catch a copy of a stopped volume, though not an earlier snapshot.

**Test.** `TestKnownIssueAPeersVolumeThatStoppedInStepPassesAtTheUpgrade`, which is expected to fail.
