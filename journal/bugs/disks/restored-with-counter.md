# A machine that is restored with its counter can lose saved writes (a limit in an odd set of voters)

**Known from** the limits in docs/threats.md and docs/protocol.md, and shown on real processes by a model.

**How it shows.** An image of n2 is taken, with its platform folder. n1 and n2 save a write while n3 is down. n1 stops, n2 is restored, and n3 returns. The two commit without the write.

**Cause.** The counter stands in for hardware, and is a file. It is set back with the disk that it vouches for.

**Why no fix exists.** Take a second run, in which the write was never sent, and n1 and n2 lost power when the image was taken. Every file of n2 and n3 is the same in both runs, and n1 is silent in both.
In the second run the two must commit, since a majority is up with whole disks. So they commit in the first. Whatever else n2 might note on its machine is in the image too.
Only a witness outside the image helps: a hardware counter, or n1. Waiting for n1 would stop for good a ledger that has one dead voter and loses power. While the others can commit, they are that witness, and the restore is safe.

**Test.** `TestKnownIssueAMachineThatIsRestoredWithItsCounterLosesAWrite` is expected to fail.

**Fixed in 0.4.0 for an even set of voters,** by [marks and proved elections](../../decisions/marks.md). In an odd set it is still the known issue `restored-with-counter`.

[A second reader](../../checks/limits-of-liars.md) has tried to refute the argument, and says what the defaults do.
