# A clone of a voter beyond a split of the network can fork the ledger (a limit in an odd set of voters)

**Known from** the limits in docs/threats.md and docs/protocol.md, and shown on real processes by a model.

**How it shows.** n2 is cloned with its keys and its platform folder. n1 and n2 are on one side of a split. n3 and the clone are on the other, where n2's address leads to the clone. Both sides commit.

**Cause.** Keys and counter are files, so the clone is n2 to anyone who cannot reach the original.

**Why no fix exists.** n3 and the clone see just what they would see had n1 died and n2 restarted, and then they must commit. n1 and n2 see just what they would see had n3 died, and must commit too.
No message crosses the split, so no rule can tell either side more. Quorums that overlap in two nodes would bear one clone, but three nodes would then bear no failure.
It takes hardware whose keys cannot be copied. A peer that reaches both does turn the clone away ([whose disk](../../decisions/whose-disk.md)), and two rival receipts prove the fork.

**Test.** `TestKnownIssueACloneOnTheOtherSideOfASplitForksTheLedger` is expected to fail.

**Fixed in 0.4.0 for an even set of voters,** by [marks and proved elections](../../decisions/marks.md). In an odd set it is still the known issue `clone-beyond-a-split`.

[A second reader](../../checks/limits-of-liars.md) has tried to refute the argument, and says what the defaults do.
