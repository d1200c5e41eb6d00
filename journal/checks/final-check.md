# The last check of release 0.2.0

Someone who wrote none of the code repeated the [check of every promise](../../docs/promises.md) on the frozen code, `2930a4d`. The simulator found three bugs there.
`f13068b` fixed two and `095ac07` the third, and **the whole check was then made again on `095ac07`**. Every finished run is below, and none was repeated on the same commit.
The runs that were under way when time ran out were dropped unread.

**No saved write was lost, no history forked, and no answer was wrong,** in 142 runs on real processes: 194 minutes, 63 million receipts, 1,324 terms and 419 changes of nodes.
Of those, `095ac07` had 57 runs, 28 million receipts and 61 minutes of `mixed`. It also had 237,500 of the simulator's 410,000 seeds. **The 2 s bound broke in 5 of its runs and 4 of its seeds,
and `narrow` failed.** Two seeds broke a rule of safety, in a way that real nodes do not allow.

Every machine had 8 virtual cores and no other work. They differ in speed by up to two times, and traffic between them went through tunnels that used their cores.
Waits are the worst with the majorities up.

## Bugs in the system

Each has a test in `internal/lab/sim/hard_test.go` that failed before its fix. They replay seeds, so a later change may send them down another path. Scripts would be better.

**Commit stopped for good on a new ledger** (`TestHarsher`, seed 30007115). The leader's record of a follower that it has never heard says that it holds 0 entries. When the leader stepped back
for such a follower, it sent an append at position 0, and the follower's relay shared that message. Position 0 marks a heartbeat, so the relay ignored the entries, rejected the next, and the leader stepped back again.
Commit needed that relay. It can only catch a relay that is within one message of the genesis. The leader now never steps back before position 1.

**A new ledger took no writes for an hour** (`TestSeeds`, seed 30105974). A voter died just after its vote in the very first election. The winner then knew too few clocks, and dated its first root entry 1970.
The present looked like a leap of 57 years to it and to every later leader. Only a log with no root entry had been let off that wait. Now any log that is dated before 1980 is.

**A leader passed on a signature of its earlier term** (`TestUnprovenDisks`, seed 30009791). It had resigned with signatures still to pass on, lost those entries, and won again. Signatures are verified
before they go into a certificate, so this could only cost time. The list now ends with its term.

## Not fixed

| what | evidence |
|---|---|
| **At 25,000/s a blackout breaks the bound.** | All 12 did. After 4 to 5.5 s without a majority, 120,000 to 150,000 writes waited, and the last took 3.1 to 4.4 s more. One of only 1.4 s, soon after another, gave 3.2 s. All the clients shared one distant machine. |
| Clients that were cut off with their region, with 13 voters. | In both runs, under 70 writes waited 2.2 to 2.3 s once the partition had healed. With 7 voters it was 1.6 to 1.8 s. |
| A region that comes back, with 13 voters. | Once in three runs, 8,311 writes waited up to 3.1 s just after five voters returned 200,000 entries behind. Not traced. |
| **In `narrow` a joiner does not catch up.** | On all three commits, at 2,000/s on pipes of 10 Mbit/s. The leader's region sent 9.9 Mbit/s in the first run, and the change of nodes still waited after 90 s. It ended 12 s after the pipes widened. Writes went on. The scenario's later rounds never ran. |
| Writes can wait long while the lead seems to be passing. | `TestHarsher`, seeds 30221702 (**7.7 s**, which ended with "no node took the lead") and 30221976 (3.0 s, in a transition). Both are as slow on `2930a4d`. Not traced. |
| A relay that failed was noticed after 2.6 s. | `TestInRegions`, seed 30207551: 2.9 s. Not traced. |
| Links that turn slow. | Four of `TestRandomDelays`'s seeds gave 2.1 to 2.2 s. |
| The drain after an outage, on one machine. | `mixed` with seed 340009, and the first `long-outage`: 2.2 to 2.3 s. |

## Failures that were the tests' own

| run | cause | what we did |
|---|---|---|
| `TestUnprovenDisks`, seeds 30205999 and 30213450: **`no-amnesia`** | A leader signed an entry, every node stopped, and the leader got a peer's disk. Its last message reached another node *after that node's restart*, which signed the entry after it had told the first of its shorter log. The comparison of logs is only for a disk last stamped by 0.1.0, and a message of 0.1.0 cannot reach a node of this release. So the simulator allows more than an upgrade does. Both seeds held in a trial that dropped the messages in flight at the upgrade. It was not tried on real processes. | Nothing, so both seeds still fail. **If nodes of two releases ever link, the comparison is not safe as it stands.** |
| `TestCrashInTransition`, seeds 30001075 and 30105097 | The test panicked in a tally that judges nothing, when there was no leader. | Added a guard. |
| `mixed`, seed 330017 | With three voters left, the driver proposed to retire one, and expected that to be saved. The ledger rightly said that it needs three. | Nothing. It can recur with `--voters 5`. |

## Three regions, on separate machines

Each voter had a machine. Regions were 80, 160 and 180 ms apart, with packets of 1,500 bytes. One machine in the farthest region ran all the clients, at 25,000 writes/s, under `tidewater-faults watch`.
One of the 13 voters had slow syncs, of about 10 ms. `59ce9e7` is a trial run from just before the freeze.

| plan | faults |
|---|---|
| leader, region, all | The leader loses power for 6 s. Then the largest region does, with the new leader. Then all voters are killed within 0.7 s, lose their unsynced writes, and are back after 4 to 5 s. |
| partitions | Each region is cut off in turn for 8 to 10 s. The first two hold the leader, and the last the clients. |
| 1% loss | For 60 s, each way between all regions. The leader loses power meanwhile. |
| all, twice | The leader loses power, which with 7 voters is during a transition that retires three. Then twice all regions do, half a second apart, with no kill first. |

| plan | seed | voters | commit | seconds | receipts | wait, s | broken |
|---|---|---|---|---|---|---|---|
| leader, all | 310000 | 7 | `59ce9e7` | 50 | 1,318,044 | 3.19 | **`two-seconds`** ×1 |
| leader, all | 310000 | 13 | `59ce9e7` | 50 | 1,317,109 | 3.98 | **`two-seconds`** ×1 |
| leader, region, all | 310001 | 7 | `2930a4d` | 70 | 1,842,862 | 3.60 | **`two-seconds`** ×1 |
| leader, region, all | 310001 | 13 | `2930a4d` | 70 | 1,843,241 | 4.38 | **`two-seconds`** ×1 |
| partitions | 310002 | 7 | `2930a4d` | 71 | 1,843,288 | 1.79 | none |
| partitions | 310002 | 13 | `2930a4d` | 71 | 1,843,330 | 2.17 | **`two-seconds`** ×1 |
| leader, region, all | 310003 | 7 | `f13068b` | 71 | 1,843,857 | 3.65 | **`two-seconds`** ×1 |
| leader, region, all | 310003 | 13 | `f13068b` | 71 | 1,843,464 | 3.82 | **`two-seconds`** ×2 |
| 1% loss | 310004 | 7 | `f13068b` | 71 | 1,842,640 | 0.98 | none |
| 1% loss | 310004 | 13 | `f13068b` | 70 | 1,842,301 | 1.68 | none |
| partitions | 310005 | 7 | `095ac07` | 70 | 1,843,128 | 1.62 | none |
| partitions | 310005 | 13 | `095ac07` | 70 | 1,843,206 | 2.34 | **`two-seconds`** ×1 |
| leader, region, all | 310006 | 7 | `095ac07` | 70 | 1,842,819 | 3.84 | **`two-seconds`** ×1 |
| leader, region, all | 310006 | 13 | `095ac07` | 70 | 1,843,294 | 3.15 | **`two-seconds`** ×1 |
| 1% loss | 310007 | 7 | `095ac07` | 70 | 1,843,502 | 1.08 | none |
| 1% loss | 310007 | 13 | `095ac07` | 70 | 1,842,631 | 0.47 | none |
| all, twice | 310008 | 7 | `095ac07` | 55 | 1,449,443 | 3.38 | **`two-seconds`** ×2 |
| all, twice | 310008 | 13 | `095ac07` | 55 | 1,449,379 | 3.21 | **`two-seconds`** ×2 |

We aimed at `n1`, which usually led. With 13 voters it did not in 310006 and 310007, so those hit a follower.

**What this says about the log's direct writes.** These power cuts drop what the kernel had not written, so they test the order of the log, the counter and the other files. But a direct write that has returned
always stays, and no block is torn. So they cannot show that a drive honours `O_DSYNC`. That, and torn blocks on a real drive, remain untested.

## Every scenario, on one machine

| scenario | seed | voters | writes/s | `2930a4d` | `f13068b` | `095ac07` |
|---|---|---|---|---|---|---|
| `ahead --regions 80ms` | 320208 | 7 | 1,000 | 1.33 | 1.22 | 1.33 |
| `amnesia` | 320216 | 13 | 1,000 | 0.51 | 0.53 | 0.73 |
| `blackout --office` | 320217 | 7 | 5,000 | 0.50 | 0.48 | 0.49 |
| `calm` | 320225 | 7 | 5,000 | 0.07 | 0.04 | 0.11 |
| `clock-jump` | 320210 | 7 | 1,000 | 0.34 | 0.34 | 0.33 |
| `decay` | 320206 | 7 | 2,000 | 0.10 | 0.12 | 0.13 |
| `each` | 320221 | 7 | 1,000 | 0.81 | 0.80 | 0.82 |
| `flood` | 320220 | 7 | 2,000 | 0.18 | 0.16 | 0.08 |
| `go-betweens --regions 80ms` | 320213 | 7 | 1,000 | 1.35 | 1.33 | 1.32 |
| `impatient --regions 80ms` | 320211 | 7 | 1,000 | 1.23 | 1.29 | 1.38 |
| `join` | 320218 | 7 | 2,000 | 0.18 | 0.18 | 0.13 |
| `long-outage` | 320224 | 7 | 2,000 | 2.16, **`two-seconds`** ×1 | 1.23 | 1.56 |
| `lossy` | 320222 | 7 | 2,000 | 0.74 | 0.74 | 0.74 |
| `narrow` | 320223 | 7 | 2,000 | 2.24, **`recovers`** ×1, **`two-seconds`** ×1 | 1.48, **`recovers`** ×1 | 1.61, **`recovers`** ×1 |
| `new-disks` | 320204 | 7 | 1,000 | 0.05 | 0.02 | 0.03 |
| `new-nodes` | 320205 | 7 | 1,000 | 0.32 | 0.18 | 0.18 |
| `newborn` | 320219 | 7 | 500 | 0.53 | 0.33 | 0.17 |
| `own-node --regions 80ms` | 320212 | 7 | 1,000 | 1.05 | 1.05 | 1.03 |
| `pass-lead` | 320209 | 7 | 2,000 | 0.27 | 0.11 | 0.08 |
| `peers-disk` | 320203 | 7 | 1,000 | 0.41 | 0.66 | 0.47 |
| `retire` | 320202 | 7 | 2,000 | 0.93 | 0.93 | 0.58 |
| `rot` | 320207 | 7 | 2,000 | 0.05 | 0.08 | 0.10 |
| `starve` | 320215 | 7 | 1,000 | 0.56 | 0.59 | 0.59 |
| `stranded` | 320214 | 7 | 1,000 | 0.59 | 0.57 | 0.59 |
| `tail` | 320201 | 7 | 2,000 | 0.30 | 0.30 | 0.31 |

## `mixed`, on one machine

Each run had 150 s of load.

| seed | commit | voters | writes/s | with | wait, s | broken |
|---|---|---|---|---|---|---|
| 330001 | `2930a4d` | 5 | 5,000 |  | 0.81 | none |
| 330002 | `2930a4d` | 7 | 2,000 |  | 0.72 | none |
| 330003 | `2930a4d` | 5 | 2,000 | `--office` | 0.96 | none |
| 330004 | `2930a4d` | 7 | 3,000 |  | 0.45 | none |
| 330005 | `2930a4d` | 7 | 2,000 | `--regions 80ms` | 1.97 | none |
| 330006 | `2930a4d` | 5 | 3,000 |  | 0.81 | none |
| 330007 | `2930a4d` | 7 | 2,000 | `--office` | 0.96 | none |
| 330008 | `2930a4d` | 7 | 5,000 |  | 0.88 | none |
| 330009 | `2930a4d` | 5 | 5,000 |  | 1.15 | none |
| 330010 | `2930a4d` | 7 | 2,000 |  | 0.83 | none |
| 330012 | `2930a4d` | 7 | 3,000 |  | 0.83 | none |
| 330014 | `2930a4d` | 5 | 3,000 |  | 0.83 | none |
| 330015 | `2930a4d` | 7 | 2,000 | `--office` | 0.84 | none |
| 330016 | `2930a4d` | 7 | 5,000 |  | 0.93 | none |
| 330017 | `2930a4d` | 5 | 5,000 |  | 0.93 | **`valid-writes-saved`** ×10 |
| 330018 | `2930a4d` | 7 | 2,000 |  | 0.88 | none |
| 330019 | `2930a4d` | 5 | 2,000 | `--office` | 0.86 | none |
| 330020 | `2930a4d` | 7 | 3,000 |  | 0.83 | none |
| 340001 | `f13068b` | 5 | 5,000 |  | 0.84 | none |
| 340005 | `f13068b` | 7 | 2,000 | `--regions 80ms` | 1.57 | none |
| 340006 | `f13068b` | 5 | 3,000 |  | 0.72 | none |
| 340007 | `f13068b` | 7 | 2,000 | `--office` | 0.53 | none |
| 340008 | `f13068b` | 7 | 5,000 |  | 1.04 | none |
| 340009 | `f13068b` | 5 | 5,000 |  | 2.28 | **`two-seconds`** ×1 |
| 340010 | `f13068b` | 7 | 2,000 |  | 0.41 | none |
| 350001 | `095ac07` | 5 | 5,000 |  | 1.08 | none |
| 350002 | `095ac07` | 7 | 2,000 |  | 0.69 | none |
| 350003 | `095ac07` | 5 | 2,000 | `--office` | 0.86 | none |
| 350004 | `095ac07` | 7 | 3,000 |  | 0.94 | none |
| 350005 | `095ac07` | 7 | 2,000 | `--regions 80ms` | 1.26 | none |
| 350006 | `095ac07` | 5 | 3,000 |  | 0.80 | none |
| 350007 | `095ac07` | 7 | 2,000 | `--office` | 0.60 | none |
| 350008 | `095ac07` | 7 | 5,000 |  | 0.80 | none |
| 350009 | `095ac07` | 5 | 5,000 |  | 0.95 | none |
| 350010 | `095ac07` | 7 | 2,000 |  | 0.57 | none |
| 350011 | `095ac07` | 5 | 2,000 | `--office` | 0.89 | none |
| 350012 | `095ac07` | 7 | 3,000 |  | 1.16 | none |
| 350013 | `095ac07` | 7 | 2,000 | `--regions 80ms` | 1.41 | none |
| 350014 | `095ac07` | 5 | 3,000 |  | 0.66 | none |
| 350015 | `095ac07` | 7 | 2,000 | `--office` | 0.70 | none |
| 350016 | `095ac07` | 7 | 5,000 |  | 0.70 | none |
| 350017 | `095ac07` | 5 | 5,000 |  | 0.60 | none |
| 350018 | `095ac07` | 7 | 2,000 |  | 1.21 | none |
| 350019 | `095ac07` | 5 | 2,000 | `--office` | 0.88 | none |
| 350020 | `095ac07` | 7 | 3,000 |  | 1.25 | none |
| 350022 | `095ac07` | 5 | 3,000 |  | 0.71 | none |
| 350026 | `095ac07` | 7 | 2,000 |  | 0.35 | none |
| 350029 | `095ac07` | 7 | 2,000 | `--regions 80ms` | 1.25 | none |
| 350030 | `095ac07` | 5 | 3,000 |  | 1.03 | none |

## The simulator

Seeds began at 30000001, 30100001 and 30200001 for the three commits, in batches of 2,500. `TestFailoverBetweenRegions` plays one seed in 15, and is left out of the totals.

| test | `2930a4d` | `f13068b` | `095ac07` | failed seeds |
|---|---|---|---|---|
| `TestCrashInTransition` | 10,000 | 5,000 | 25,000 | 30001075, 30105097 |
| `TestFailoverBetweenRegions` | 10,000 | 2,500 | 20,000 | none |
| `TestHarsher` | 12,500 | 10,000 | 30,000 | 30007115, 30221702, 30221976 |
| `TestInRegions` | 12,500 | 10,000 | 30,000 | 30207551 |
| `TestRandomCuts` | 10,000 | 7,500 | 25,000 | none |
| `TestRandomDelays` | 10,000 | 5,000 | 22,500 | 30003932, 30105506, 30106877, 30218054 |
| `TestRandomResets` | 10,000 | 5,000 | 22,500 | none |
| `TestSeeds` | 20,000 | 10,000 | 30,000 | 30105974 |
| `TestUnprovenDisks` | 10,000 | 7,500 | 25,000 | 30009791, 30205999, 30213450 |
| `TestWithRottingLogs` | 10,000 | 7,500 | 27,500 | none |

## Changes to the tests, reviewed

| change | verdict |
|---|---|
| A flooder's own writes may wait. | Justified: it offers more than its share on purpose, and the design makes that its own problem. Only `flood` marks such writes, and all checks of safety still cover them. But nothing fails if the flooder is starved altogether. |
| Writes submitted with no majority may wait, in `long-outage`. | Justified for clients that wait 90 s, as these do: the requirement there is about new writes. It is an exception to the 2 s bound as the rest of the suite reads it. The other half of that requirement, that the plain bound holds with the SDK's default timeout, has no scenario. |
| The same, in `narrow`. | Only in part. The round with too narrow a pipe counts every link between regions as cut, so no wait in it is judged. The requirement that "busy" comes promptly, and that what is admitted is saved within 2 s, is not checked. |
| The older scenarios. | As strict, since none sets either mark. The same commit made `stranded` stricter. |
| The two tests of admission. | As strict. One was split with both its assertions kept. The other now wants the smaller share exactly, and still wants the whole share back and room after a commit. |
| Three tests wait for what they assume (`905f9ce`). | As strict: no assertion changed. The test of a revoked key now covers only nodes that have committed the change, which is all that is promised. |
| `TestAnAcceptedLossBlocksNothing` (`b2dee82`). | Justified, since an accepted loss must block nothing and the old test wanted export to stop. It now also wants the gap named, and an audit that exits 3 unless it is told of the loss. |
