# The check after the speed work

Someone who wrote none of the code repeated the [check of every promise](../../docs/promises.md) on `dfe4fad`. [The one before](final-check.md) was of `095ac07`.
Every finished run is below, and none was repeated on the same commit. Three runs of `8db1bfa` did not start, by our mistakes.

**No saved write was lost, no history forked, no answer was wrong, and commit always resumed,** in 125 runs on real processes: 234 minutes, 50 million receipts,
1,580 terms and 501 changes of nodes. The simulator played 310,000 new seeds. **The 2 s bound broke in 21 of the runs.**

Every machine had 8 virtual cores. They differ in speed by up to two times, and traffic between them went through tunnels that used their cores.
Waits are the worst with the majorities up, in seconds.

## Fixed: the lead went back to a bad line

`n1` lost 28% of what it sent, and resigned within a second. 5.3 s later its successor passed the lead back, since `n1` is nearer to the farthest region. 30,000 writes waited up to 3.3 s.
`0e256e2` fixed that. Only a short check was made after it, on `ed3b726`, and it is not in the totals:

| run | seed | wait | broken |
|---|---|---|---|
| `lossy`, 7 voters, 2,000/s | 450006 | 0.73 | none |
| `mixed`, 7 voters, 2,000/s `--regions 80ms` | 450001 | 1.22 | none |
| `mixed`, 5 voters, 3,000/s | 450002 | 0.79 | none |
| `mixed`, 13 voters, 1,000/s | 450003 | 0.73 | none |
| `mixed`, 7 voters, 2,000/s `--office` | 450004 | 0.72 | none |
| `mixed`, 5 voters, 2,000/s `--regions 80ms` | 450005 | 1.11 | none |
| the same poor leader, at 25,000/s | 410009 | 1.74 | none |

The simulator played 18,000 more seeds in 6 tests, from 41000001. None failed.

## Not fixed

| what | evidence |
|---|---|
| **At 25,000/s every blackout breaks the bound.** | 3.3 and 3.4 s after 4.7 s without power. 2.9 and 3.5 s after only 0.8 s, which came just after a region had returned and the lead had moved. After 64 s it was 4.5 s with the SDK's default timeout. With patient clients the backlog took 18.8 s, and new writes up to 9.0 s. |
| **So does an outage of the clients' own region.** | 3.6 and 3.8 s after 8 s. The last check had 1.6 to 2.3 s, on other machines. On these, `8db1bfa` gave 4.6 s, and 5.8 s when the leader's region came back. |
| **`narrow` fails.** | A joiner now catches up. But at 2,000/s a pipe of 10 Mbit/s is full. Writes waited 2.8 s during the first join. When that pipe followed a far too narrow round, one region's backlog drained so slowly that they waited **32 s**. |
| **The lead goes to and fro while a needed voter catches up.** | `mixed`, seed 430035: 6.4 s. Two of five voters stopped, and a third had just been wiped and lagged. The other two passed the lead to each other seven times in 4 s, "for slow disks". Commit resumed only after the two had returned, so it is not known whether it would have without them. Two runs that were built to repeat it, seeds 420201 and 420202, waited 0.4 and 0.2 s. |
| Slow or lossy links between regions. | `ahead` 2.2 s, and six runs of `mixed` 2.3 to 4.5 s. Not traced. |
| 13 voters on one machine, with full disks. | `mixed` 430016 and 430066: 3.0 and 2.5 s, at a load average of over 20. Not traced. |
| Two seeds of `TestInRegions`. | 2.0 and 2.8 s. In the second the lead was being passed as the faults stopped. Not traced. |
| The drain, with seven nodes on one machine. | See [below](#restarts-on-one-machine). |
| `TestUnprovenDisks` breaks `no-amnesia`. | As [before](final-check.md#failures-that-were-the-tests-own): a message from before the upgrade reaches a node after it, which real nodes do not allow. Seeds 40245027 and 40246682 both hold when such messages are dropped. 40217890 shows the same in its story. |

## Three regions, on separate machines

Each voter had a machine. Regions were 80, 160 and 180 ms apart, with CUBIC and packets of 1,500 bytes. One machine in the farthest region ran all the clients, at 25,000 writes/s,
under `tidewater-faults watch`. A power loss drops what the kernel has not written. It tears no block, and keeps direct writes.

| plan | faults |
|---|---|
| power | The leader loses power for 5 s, then its region for 6 s, then all voters for 0.8 s and for 4.7 s. |
| partitions | Each region is cut off in turn for 8 s. The first two hold the leader, and the last the clients. |
| 1% loss | For 40 s, each way between all regions. The leader loses power meanwhile. |
| change | Two voters are replaced, and then three retire. Each time the leader is killed within 0.2 s of the transition entry. |
| poor leader, timed outage | The leader loses 28% of its packets for 8 s. Then all voters lose power for 64 s, and clients give writes up after 10 s. |
| long outage | The same outage, with clients that wait 90 s. Still 494,000 writes ended as "not now", most likely because their clients were full. The wait is the backlog's. |

| plan | seed | voters | receipts | wait | broken |
|---|---|---|---|---|---|
| power | 410001 | 7 | 1,440,014 | 3.37 | **`two-seconds`** ×2 |
| power | 410002 | 13 | 1,461,797 | 3.53 | **`two-seconds`** ×2 |
| partitions | 410007 | 7 | 1,296,224 | 3.63 | **`two-seconds`** ×1 |
| partitions | 410004 | 13 | 1,310,012 | 3.76 | **`two-seconds`** ×2 |
| 1% loss | 410008 | 7 | 1,212,186 | 1.09 | none |
| 1% loss | 410005 | 13 | 1,212,469 | 0.97 | none |
| change | 410006 | 7 | 1,265,080 | 1.34 | none |
| change | 410003 | 13 | 1,265,317 | 3.68 | **`two-seconds`** ×1 |
| poor leader, timed outage | 410009 | 7 | 990,266 | 4.49 | **`two-seconds`** ×2 |
| long outage | 410010 | 7 | 1,961,468 | 18.79 | **`two-seconds`** ×1 |

Our mistake spoiled the start of 410003 and 410004: the clients' machine was still judging the run before. In 410003, 54,000 writes were pending before any fault, and the only late ones
began then. So that run does not show whether a change with 13 voters keeps the bound. In 410004 it explains a wait of 2.4 s, but not the worst.

## Every scenario, on one machine

| scenario | seed | voters | writes/s | with | wait | broken |
|---|---|---|---|---|---|---|
| `ahead` | 420001 | 7 | 1,000 | `--regions 80ms` | 2.22 | **`two-seconds`** ×1 |
| `amnesia` | 420002 | 13 | 1,000 |  | 0.70 | none |
| `amnesia` | 420035 | 7 | 2,000 | `--regions 80ms` | 0.97 | none |
| `blackout` | 420003 | 7 | 5,000 | `--office` | 1.33 | none |
| `blackout` | 420030 | 7 | 5,000 | `--regions 80ms` | 6.96 | **`two-seconds`** ×9 |
| `calm` | 420004 | 7 | 5,000 |  | 0.12 | none |
| `clock-jump` | 420005 | 7 | 1,000 |  | 0.58 | none |
| `decay` | 420006 | 7 | 2,000 |  | 0.27 | none |
| `each` | 420007 | 7 | 1,000 |  | 0.81 | none |
| `flood` | 420008 | 7 | 2,000 |  | 1.42 | none |
| `go-betweens` | 420009 | 7 | 1,000 | `--regions 80ms` | 1.43 | none |
| `go-betweens` | 420032 | 13 | 1,000 | `--regions 80ms` | 0.85 | none |
| `impatient` | 420010 | 7 | 1,000 | `--regions 80ms` | 1.86 | none |
| `join` | 420011 | 7 | 2,000 |  | 0.13 | none |
| `join` | 420027 | 7 | 5,000 | `--regions 80ms` | 1.37 | none |
| `long-outage` | 420012 | 7 | 2,000 |  | 4.02 | **`two-seconds`** ×1 |
| `lossy` | 420014 | 7 | 2,000 |  | 0.94 | **`recovers`** ×1 |
| `lossy`, with the new suite | 420014 | 7 | 2,000 |  | 0.67 | none |
| `narrow` | 420015 | 7 | 2,000 |  | 31.78 | **`two-seconds`** ×4 |
| `new-disks` | 420016 | 7 | 1,000 |  | 0.05 | none |
| `new-disks` | 420028 | 7 | 2,000 | `--regions 80ms` | 0.31 | none |
| `new-nodes` | 420017 | 7 | 1,000 |  | 0.66 | none |
| `new-nodes` | 420029 | 7 | 1,000 | `--regions 80ms` | 0.62 | none |
| `newborn` | 420018 | 7 | 500 |  | 0.28 | none |
| `own-node` | 420019 | 7 | 1,000 | `--regions 80ms` | 1.07 | none |
| `pass-lead` | 420020 | 7 | 2,000 |  | 0.13 | none |
| `peers-disk` | 420021 | 7 | 1,000 |  | 0.48 | none |
| `retire` | 420022 | 7 | 2,000 |  | 0.97 | none |
| `retire` | 420031 | 7 | 2,000 | `--regions 80ms` | 1.12 | none |
| `rot` | 420023 | 7 | 2,000 |  | 0.09 | none |
| `starve` | 420024 | 7 | 1,000 |  | 0.61 | none |
| `stranded` | 420025 | 7 | 1,000 |  | 1.05 | none |
| `tail` | 420026 | 7 | 2,000 |  | 0.34 | none |
| `tail` | 420034 | 7 | 5,000 | `--regions 80ms` | 0.70 | none |
| `timed-outage` | 420013 | 7 | 2,000 |  | 1.01 | none |
| `timed-outage` | 420033 | 7 | 5,000 | `--regions 80ms` | 8.31 | **`two-seconds`** ×1 |

`lossy` first failed because the lead had landed in the second region, and moved to the first 9 s later, as it is now meant to. The suite took that for an election caused by loss.
Since `981dd49` it lets that move come first. The nodes were the same in both runs.

Five voters of 0.1.0 were also upgraded in turn under `watch`, at 3,000/s, and then each was killed. Every promise held, with waits of 1.34 s after `node migrate` beside the running
nodes (seed 420101) and 0.79 s without (420102). The ledger was too small for that to save time.

## Restarts on one machine

Three runs on two machines drained slowly: `blackout` 420030, `timed-outage` 420033 and `long-outage` 420012. `8db1bfa`, from before the speed work, later gave 1.33 s for the first
and 2.02 s for the last, on the same machines. So eight machines each ran 35 s of that `blackout` on four builds, in different orders. They show no loss of speed, and no cost of
the two things that a node now does at its start. The first machine was probably slow for a time: the driver's syncs took up to 0.6 s there. `long-outage` was not tried further, so it may have become slower.

| seed | `8db1bfa` | `dfe4fad` | without touching the heap | without wide tables at the start |
|---|---|---|---|---|
| 440001 | 1.29 | 1.10 | 0.96 | 0.87 |
| 440002 | 1.13 | 1.12 | 1.26 | 0.97 |
| 440005 | 0.83 | 0.77 | 0.77 | 0.93 |
| 440009 | 0.89 | 0.90 | 0.90 | 0.86 |
| 440010 | 1.64 | 1.50 | 0.90 | 1.91 |
| 440013 | 1.19 | 1.41 | 1.26 | 1.07 |
| 440014 | 1.73 | 1.85 | 1.77 | 1.56 |
| 440015 | 0.87 | 0.94 | 0.79 | 0.88 |

## `mixed`, on one machine

67 runs of 150 s made 173 minutes.

| seed | voters | writes/s | with | wait | broken |
|---|---|---|---|---|---|
| 430001 | 5 | 5,000 |  | 0.53 | none |
| 430002 | 7 | 2,000 | `--regions 80ms` | 1.57 | none |
| 430003 | 13 | 1,000 |  | 0.89 | none |
| 430004 | 5 | 2,000 | `--office` | 1.85 | none |
| 430005 | 7 | 5,000 |  | 1.54 | none |
| 430006 | 13 | 1,000 | `--regions 80ms` | 1.18 | none |
| 430007 | 7 | 2,000 | `--office` | 1.16 | none |
| 430008 | 5 | 3,000 | `--regions 80ms` | 1.39 | none |
| 430009 | 7 | 3,000 |  | 0.92 | none |
| 430010 | 7 | 1,000 | `--office` `--regions 80ms` | 1.23 | none |
| 430011 | 5 | 5,000 |  | 1.06 | none |
| 430012 | 7 | 2,000 | `--regions 80ms` | 1.54 | none |
| 430013 | 13 | 1,000 |  | 0.85 | none |
| 430014 | 5 | 2,000 | `--office` | 0.86 | none |
| 430015 | 7 | 5,000 |  | 1.74 | none |
| 430016 | 13 | 1,000 | `--regions 80ms` | 2.96 | **`two-seconds`** ×1 |
| 430017 | 7 | 2,000 | `--office` | 1.56 | none |
| 430018 | 5 | 3,000 | `--regions 80ms` | 1.32 | none |
| 430019 | 7 | 3,000 |  | 0.95 | none |
| 430020 | 7 | 1,000 | `--office` `--regions 80ms` | 0.89 | none |
| 430021 | 5 | 5,000 |  | 0.99 | none |
| 430022 | 7 | 2,000 | `--regions 80ms` | 1.52 | none |
| 430023 | 13 | 1,000 |  | 0.85 | none |
| 430024 | 5 | 2,000 | `--office` | 0.80 | none |
| 430025 | 7 | 5,000 |  | 0.98 | none |
| 430026 | 13 | 1,000 | `--regions 80ms` | 1.73 | none |
| 430027 | 7 | 2,000 | `--office` | 1.03 | none |
| 430028 | 5 | 3,000 | `--regions 80ms` | 2.35 | **`two-seconds`** ×2 |
| 430029 | 7 | 3,000 |  | 0.83 | none |
| 430030 | 7 | 1,000 | `--office` `--regions 80ms` | 1.20 | none |
| 430031 | 5 | 5,000 |  | 0.86 | none |
| 430032 | 7 | 2,000 | `--regions 80ms` | 2.90 | **`two-seconds`** ×1 |
| 430033 | 13 | 1,000 |  | 1.73 | none |
| 430034 | 5 | 2,000 | `--office` | 0.46 | none |
| 430035 | 7 | 5,000 |  | 6.45 | **`two-seconds`** ×1 |
| 430036 | 13 | 1,000 | `--regions 80ms` | 1.06 | none |
| 430037 | 7 | 2,000 | `--office` | 0.99 | none |
| 430038 | 5 | 3,000 | `--regions 80ms` | 1.97 | none |
| 430039 | 7 | 3,000 |  | 1.10 | none |
| 430040 | 7 | 1,000 | `--office` `--regions 80ms` | 1.20 | none |
| 430042 | 7 | 2,000 | `--regions 80ms` | 0.95 | none |
| 430043 | 13 | 1,000 |  | 1.10 | none |
| 430046 | 13 | 1,000 | `--regions 80ms` | 1.80 | none |
| 430049 | 7 | 3,000 |  | 0.84 | none |
| 430050 | 7 | 1,000 | `--office` `--regions 80ms` | 1.35 | none |
| 430051 | 5 | 5,000 |  | 1.38 | none |
| 430052 | 7 | 2,000 | `--regions 80ms` | 2.90 | **`two-seconds`** ×1 |
| 430054 | 5 | 2,000 | `--office` | 0.87 | none |
| 430055 | 7 | 5,000 |  | 1.23 | none |
| 430056 | 13 | 1,000 | `--regions 80ms` | 1.33 | none |
| 430058 | 5 | 3,000 | `--regions 80ms` | 1.99 | none |
| 430059 | 7 | 3,000 |  | 1.13 | none |
| 430060 | 7 | 1,000 | `--office` `--regions 80ms` | 2.30 | **`two-seconds`** ×1 |
| 430062 | 7 | 2,000 | `--regions 80ms` | 1.39 | none |
| 430063 | 13 | 1,000 |  | 0.85 | none |
| 430066 | 13 | 1,000 | `--regions 80ms` | 2.47 | **`two-seconds`** ×2 |
| 430069 | 7 | 3,000 |  | 0.85 | none |
| 430070 | 7 | 1,000 | `--office` `--regions 80ms` | 1.11 | none |
| 430071 | 5 | 5,000 |  | 1.33 | none |
| 430076 | 13 | 1,000 | `--regions 80ms` | 1.83 | none |
| 430078 | 5 | 3,000 | `--regions 80ms` | 4.49 | **`two-seconds`** ×1 |
| 430079 | 7 | 3,000 |  | 0.71 | none |
| 430080 | 7 | 1,000 | `--office` `--regions 80ms` | 2.44 | **`two-seconds`** ×1 |
| 430089 | 7 | 3,000 |  | 0.80 | none |
| 430098 | 5 | 3,000 | `--regions 80ms` | 1.63 | none |
| 430099 | 7 | 3,000 |  | 1.01 | none |
| 430100 | 7 | 1,000 | `--office` `--regions 80ms` | 1.12 | none |

## The simulator

Seeds began at 40100001, in batches of 2,500. `TestFailoverBetweenRegions` plays one seed in 15, and is left out of the total.
The 14 seeds that failed last time all pass, though a changed protocol sends a seed down another path.

| test | seeds | failed |
|---|---|---|
| `TestCrashInTransition` | 32,500 | none |
| `TestFailoverBetweenRegions` | 25,000 | none |
| `TestHarsher` | 35,000 | none |
| `TestInRegions` | 67,500 | 40130455 (2.0 s), 40399524 (2.8 s) |
| `TestRandomCuts` | 27,500 | none |
| `TestRandomDelays` | 30,000 | none |
| `TestRandomResets` | 30,000 | none |
| `TestSeeds` | 32,500 | none |
| `TestUnprovenDisks` | 27,500 | 40217890 (**`no-amnesia`**), 40245027 (**`no-amnesia`**), 40246682 (**`no-amnesia`**) |
| `TestWithRottingLogs` | 27,500 | none |

## Trials before the freeze

These ran on a busy machine of 32 threads, and are not in the totals. Only `narrow` broke a promise.

| commit | seed, scenario and wait |
|---|---|
| `af6c351` | 400001 `timed-outage` 0.42; 400002 `mixed` 0.90; 400003 `narrow` **2.34**; 400004 `go-betweens` 0.84; 400005 `mixed` 1.06; 400006 `join` 0.75; 400007 `mixed` with 3 voters 0.81; 400008 the upgrade 0.63; a change under `watch` 0.11; 12,000 seeds from 40000001 |
| `b3b7f17` | 400009 `new-disks` 0.36; 400010 `blackout` 0.87; 400011 `ahead` 1.06; 400012 `new-nodes` 0.39 |
| `11e7b65` | `mixed`: 400013 0.82; 400014 1.66 |

## Changes to the tests, reviewed

| change | verdict |
|---|---|
| No set of under three voters is proposed (`8cdf144`). | Needed, but weaker. It proposed the founding rules, so if an expelled member's vote had counted, nothing need have changed. `b22a215` proposes other rules than those in force. |
| `timed-outage` (`22f1774`). | Sound. It excuses no wait, and the other scenarios keep their patience. The short form does not run it. |
| The overflow test strains for 500 ms, not 300 (`d98e3d3`). | Weaker. A bad line is now meant to be seen later, and the test follows that. But it also gave an overflow and a busy peer more time, for no reason. `b3b7f17` checks those at both lengths. |
| The simulator's failovers forward at the pre-vote, with limits of 380 and 680 ms. | Stricter: they were 450 and 750. The model follows the node. |
| The simulator's clients ask `Takes` and `Judge`; its verdicts may come from excerpts. | As strict. They follow the node's path, and each verdict is now held to its root entry. |
| `TestARegionIsCutOff` allows two round trips and 100 ms. | It is new, and runs on a fake clock, so it cannot flake. It fails at one more round trip. It does not hold the SDK to the measured goal. |

The node's side of credit has no test of its own. Only the runs on real processes cover it.
