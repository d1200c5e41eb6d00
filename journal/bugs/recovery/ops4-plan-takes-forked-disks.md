# A plan took disks from both sides of a fork, and called one side's saved writes unsaved

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The shorter side's disk got the same note as a deposed leader's harmless tail, so the members would never have learned of the fork.

**Cause.** Only receipts and anchors were searched for a fork. Of a disk's commit the pool kept the size, and not the root.

**Fix.** Each log has its committed checkpoint, and one that differs from the base's committed part refuses the plan. A disk that an earlier recovery has made void
would look the same, so only its history from before that recovery counts. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Tests.** `TestDisksOfBothSidesOfAForkAreRefused`, also for a base that starts at a state past the shorter side. It fails on the old code.
`TestADiskThatAnEarlierRecoveryHasMadeVoidIsNoFork` guards the exception.

**Cost.** None that users would notice.
