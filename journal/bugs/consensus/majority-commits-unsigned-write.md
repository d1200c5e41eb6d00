# A lying majority could make a follower commit a write that its member never signed

**Known from** the work on [nodes that catch up](../../decisions/recovering-nodes.md), by a model.

**How it showed.** Entries that arrived with a majority's certificate for those very entries were applied with no check of the members' or the leader's signatures.

**Cause.** That spared a node that catches up, and a spare follower, part of their work.

**Fix.** The waiver is gone. A node checks every signature on what it applies, and skips them only when it replays its own ledger. A follower now stops at the forged write.

**What it does not do.** The majority's receipt for that write still verifies, and the same majority can hand a lagging node a false snapshot, whose history is checked only against the certified root. `audit` finds both.
A check of signatures in that history would add nothing: the node has the members' keys from the same snapshot. Only a replay from the genesis would, and that is the audit. One source cannot alter it (`TestBadHistoryIsRejectedAndAnotherSourceFinishes`).

**Tests.** `TestNoCertificateMakesAFollowerTakeAnUnsignedWrite` and `TestNoSetOfAChangeOfNodesWaivesSignatures`, in `internal/node/replica`. They had demanded the waiver, and now forbid it.

**Without the fix.** A review by another model took it out by undoing d7ee190, and both tests failed.

## Cost

Each figure is one run, of e90ec6d with and without the waiver, on eight cores that other work shared. CPU is in seconds, with seven voters.

| | with | without |
|---|---|---|
| catching up on about 280,000 entries: CPU | 5.8 | 7.4 |
| the same: seconds until it was idle | 3.7 | 4.3 |
| 11 s at 15,000 writes/s: the two cheapest followers' CPU | 6.1, 6.1 | 7.2, 7.4 |
| the other four followers' | 8.7 | 7.4 |

So a spare used 30% less than a prompt follower, and now uses about as much. The two runs met different loads, so compare only within a column there.

The table below has the fault suite's worst wait with a majority up, in seconds, for every run that was judged. Bold ones broke the bound. In brackets is how many of the eight cores other work took, where that was measured, or else the machine's load average.

| scenario, voters, writes/s, seed | with | without |
|---|---|---|
| `amnesia`, 13, 2,000, 3 | 0.96 (0) | 1.21 (0) |
| `amnesia`, 13, 2,000, 4 | 1.17 (0) | 1.37 (0) |
| `amnesia`, 13, 2,000, 2 | **2.34** (2.7) | 1.79 (0.9) |
| `amnesia`, 13, 2,000, 1 | 1.46 (load 38) | **5.53** (load 62) |
| `amnesia`, 7, 2,000, 1 | 1.28 (load 60) | 1.04 (load 39) |
| `amnesia`, 7, 10,000, 2 | **9.65** (3.9) | **16.5** (1.8) |
| `starve`, 7, 2,000, 1 | 1.93 (load 62) | 1.69 (load 46) |
| `blackout`, 7, 2,000, 1 | 1.20 (load 54) | 0.95 |
| `mixed`, 7, 5,000, 1801 | 0.71 (1.1) | 0.73 (1.1) |
| `calm`, 7, 5,000, 1 | 0.18 (load 79) | 0.49 (load 73) |
| `calm`, 7, 10,000, 1 | **2.51** (load 115) | **3.90** (load 100) |
| `amnesia`, 13, 2,000, 1, earlier | **113** (load 154) | **17.2** (load 127) |

A few more runs under a load near 100 were stopped, and their results not kept.

Only the first two rows had the cores to themselves. There the removal costs about 0.2 s after `amnesia`, and the bound holds. Both builds break it when they are short of CPU, and the one without the waiver needs more, so it gets there sooner.
The runs of 5.53 s and 16.5 s do not show how much of that was the removal, and neither was repeated on quiet cores. The removal stays, since a wait is less harm than a forged write.
Checking beside commit was not built: it needs the same CPU, and unchecked entries would reach the disk, where a replay trusts them.
