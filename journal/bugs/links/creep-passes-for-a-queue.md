# A delay that grew gradually passed for a queue, or for the usual round trip (partly open)

**Found by** [an independent test](../../checks/clocks-and-slow-leaders-tested.md), by a model, and by the fault suite's `creep`. The known issue is `late-under-creep`.

**How it showed.** Writes waited up to 10 s behind a region's slow links to the leader, 3.8 s on a client's slow path, and 4.8 s where two of six voters were slow.

**Causes and fixes.** Seven are fixed, which [the decision](../../decisions/the-bare-way.md) has with their figures.

**Tests.** `TestAFullPathExcusesNoNodeWhoseOwnWayToTheLeaderIsSlow`, `TestAnUploadExcusesNoNodeWhosePathIsSlow`, `TestABacklogSendsNoClientToANeighbourThatIsStillSlow`,
`TestAVoterThatHasLongBeenSlowDoesNotReplaceATardyRelay`, `TestADelayThatCreepsThrottlesNothingForLong`, and the last four of `sim/shapes_test.go`.

**Cost.** A client whose writes wait in an upload opens one more connection, and pings it every 150 ms.

## What stays open

We closed the issue on one good run, and had to open it again. With all seven fixes, six of nine runs of `creep` on a second machine had waits of 5.2 to 7.2 s, on three cores as on six. The other three held, at 1.7 to 1.9 s.
Five of the six failures had `n4` as the slow leader in the second or third round, and their waits match the length of those faults. So that leader was probably never ousted. Those runs kept no logs.

We then caught that once, in five short runs. The first voter to make a trial was the last leader, whose own links had been slow until 3 s before. One stream of its ballast took 0.9 s to begin to arrive, so the trial failed.
Under load, followers try their links only in the first second of the trouble, so no other trial was made.

**An eighth fix.** If only the first late voter's answers were slow in the last 4 s, the next one makes a trial too. Without "only", lines that all widened cost an election. Its test is `TestAVoterWhoseLinksHaveJustBeenSlowIsNotTheOnlyOneToMakeTheTrial`.
Five more runs on the first machine, at a load average of 28 to 42, waited 1.58, 1.56, 1.53, 1.51 and 3.77 s. The last was not traced, and the second machine has not run this fix. A trial that misses for any other reason still leaves the leader in place for as long as the delay lasts.
