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

## Two more causes, from a trace

One run had waits of 3.0 and 3.7 s. We read its logs beside the signers of each certificate.

| what held the writes | fix | test that failed without it |
|---|---|---|
| Soon after an election, a needed voter stopped signing for 3.4 s, just as its slow neighbour's first answer came. A follower with fewer than four answers could not count as slow, so that neighbour had probably become its relay. | The first answer stands for the earlier ones. A follower that owes its first counts as having taken the whole term. | `TestAVoterThatIsSlowFromTheStartOfATermIsNoRelay` |
| Two followers' trials missed together. Each needed the same voter, whose links had been slow until 2 s before. | Such a voter no longer spares the leader's neighbours their ballast. | `TestATrialDoesNotCountOnAVoterWhoseLinksHaveJustBeenSlow` |

The logs do not name the relay or the ballast's targets, so both causes were inferred from the code, and then shown in the simulator. On real processes the fixes ran only together.

| worst wait in `creep`, s | before | after |
|---|---|---|
| on 8 cores, by turns | 2.50, 5.46, 1.85 | 1.64, 1.72, 1.66 |
| on 2 cores, at a load average of 70 | 2.58, 1.84, 1.95 | |
| on 3 cores, with only the first attempt below | | 3.71, 2.01, 1.42, 1.51 |
| on 3 cores, with the first attempt, the last, and early forms of both fixes | | 1.53, 1.62, 1.22, 1.37, 1.22, 1.52 |

## Three attempts that were not kept

A trial that misses for another reason still leaves the leader in place, so the issue stays. `runWithShapesUnderLoad` plants such a miss in half of its runs, and `TestATrialThatMissesLeavesNoSlowLeaderInPlace` is the expected failure.

| design | late, of 300 such runs | of 400 seeds with two strains on all pipes: late; needless elections |
|---|---|---|
| as it is | 11, up to 9.1 s | 1; 0 |
| The first two late voters both make the trial. This removes the eighth fix. | none | 4; 3 |
| The second makes one once the answers are 300 ms later still ([patch](creep-second-trial.patch)). | 2, up to 2.17 s | 3; 0 |
| Entries that have gone to a slow relay are sent again once a commit is overdue, unless the path is crowded. | not run | 2; 0 |

The second and third rows also had the resend of the last row, in the second even on a crowded path. So their late writes are not all due to the ballast, though they sent half as much again of it.
The resend cured seed 963 of `TestRandomShapesOfDelayAtRelays` (2.03 s). But on a lossy line one late ack set it off, and a write waited 2.49 s.
The second trial without the resend has not been played on those 400 seeds, and is the next thing to try. A follower would do better if it knew whether the leader's path loses packets, since a full pipe does and a delay does not.

**Other seeds past the bound.** Seed 473 of `TestRandomShapesOfDelay` waits 2.31 s with and without the fixes: a second slow voter wins the election, and its successor's first trial passes in vain.
Seed 1691 of `TestInRegions` waits 2.10 s only with them. Its story parts from the old one seconds before the faults stop, and then a leader is lost and the next election is slow, as in `faults-in-a-row`.

**What the fixes cost on narrow pipes.** In the simulator, 500 runs on pipes of 1 Mbit/s had the same waits with them as without. `too-narrow-stall` ran by turns on 8 cores of a shared host, and waited 1.06, 1.13 and 1.38 s without them, and 1.47, 5.12 and 1.37 s with them.
In the round of 5.12 s, all four cases on that host had their worst wait with the fixes, so the host may have been short of processors. That run was not traced. On three busy cores, side by side, the waits were 2.65 and 2.30 s without, and 2.62 and 2.73 s with.
