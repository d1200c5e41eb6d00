# A delay that grew gradually passed for a queue, or for the usual round trip

**Found by** [an independent test](../../checks/clocks-and-slow-leaders-tested.md), by a model, and by the fault suite's `creep`. The known issue was `late-under-creep`.

**How it showed.** Writes waited up to 10 s behind a region's slow links to the leader, 3.8 s on a client's slow path, and 4.8 s where two of six voters were slow.

**Causes and fixes.** There were four, which [the decision](../../decisions/the-bare-way.md) has with their figures.

**Tests.** `TestAFullPathExcusesNoNodeWhoseOwnWayToTheLeaderIsSlow`, `TestAnUploadExcusesNoNodeWhosePathIsSlow`, `TestABacklogSendsNoClientToANeighbourThatIsStillSlow`,
`TestAVoterThatHasLongBeenSlowDoesNotReplaceATardyRelay` and `TestADelayThatCreepsThrottlesNothingForLong`. The run of `creep` is now in `TestLateWritesStayFixed`, and excuses nothing.

**Cost.** A client whose writes wait in an upload opens one more connection, and pings it every 150 ms.
