# The last check of release 0.3.0

All of it ran on one machine of 32 cores, mostly beside other tests, so the load average is given with each run. One [fix to the mending of states](../bugs/storage/first-mended-node-serves-nobody.md) came after all of it. The last commit that was checked is e8fd833. It differs from 435d440 in one objection of
bulk issue, and in a copy that a start no longer makes. a7e94d7 is earlier by the last fixes to the archive, the start, the feeds and the commands.

**No saved write was lost, no history forked, and no answer was wrong,** in 59 runs of all 34 scenarios, with 11.7 million receipts. **The 2 s bound broke in 15 of them.** `policed` also cost elections, as is known.
The late runs were not traced. Most had 4 cores, and were not repeated with more.

## The fault suite

Every run is here. The wait is the worst with the majorities up. The two runs at 25,000/s began beside other work, so each was made once more on the idle machine.

| `tidewater-faults` | commit | cores | load average | receipts | wait, s | broken |
|---|---|---|---|---|---|---|
| `run --scenario ahead --seed 510001 --rate 1000 --regions 80ms` | a7e94d7 | 4 | 35 | 70,704 | 2.06 | **two-seconds** |
| `run --scenario amnesia --seed 510002 --rate 2000 --regions 80ms` | a7e94d7 | 4 | 53 | 144,551 | 2.86 | **two-seconds** |
| `run --scenario blackout --seed 510003 --rate 2000 --office BINARY` | a7e94d7 | 4 | 63 | 139,234 | 2.42 | **two-seconds** |
| `run --scenario calm --seed 510004 --rate 5000` | a7e94d7 | 4 | 64 | 324,483 | 0.25 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511001` | a7e94d7 | 4 | 52 | 201,040 | 0.86 | none |
| `run --scenario clock-jump --seed 510005 --rate 1000` | a7e94d7 | 4 | 73 | 71,222 | 0.41 | none |
| `run --scenario decay --seed 510006 --rate 2000` | a7e94d7 | 4 | 69 | 132,234 | 1.57 | none |
| `run --scenario each --seed 510007 --rate 1000` | a7e94d7 | 4 | 85 | 68,064 | 0.89 | none |
| `run --scenario failed-syncs --seed 510008 --rate 1000` | a7e94d7 | 4 | 85 | 69,664 | 1.59 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511002` | a7e94d7 | 4 | 81 | 191,698 | 0.86 | none |
| `run --scenario go-back --seed 510010 --rate 1000` | a7e94d7 | 4 | 88 | 68,993 | 1.15 | none |
| `run --scenario flood --seed 510009 --rate 2000` | a7e94d7 | 4 | 84 | 525,137 | 3.29 | **two-seconds** |
| `run --scenario go-betweens --seed 510011 --rate 1000 --regions 80ms` | a7e94d7 | 4 | 81 | 66,212 | 0.85 | none |
| `run --scenario impatient --seed 510012 --rate 1000 --regions 80ms` | a7e94d7 | 4 | 81 | 68,789 | 2.07 | **two-seconds** |
| `run --scenario join --seed 510013 --rate 2000` | a7e94d7 | 4 | 64 | 158,180 | 0.33 | none |
| `run --scenario long-outage --seed 510014 --rate 2000` | a7e94d7 | 4 | 64 | 152,562 | 3.22 | **two-seconds** |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511003` | a7e94d7 | 4 | 73 | 194,718 | 1.01 | none |
| `run --scenario new-disks --seed 510015 --rate 1000` | a7e94d7 | 4 | 64 | 75,051 | 0.13 | none |
| `run --scenario new-nodes --seed 510016 --rate 1000` | a7e94d7 | 4 | 87 | 75,499 | 0.60 | none |
| `run --scenario newborn --seed 510017 --rate 500` | a7e94d7 | 4 | 86 | 43,007 | 0.39 | none |
| `run --scenario own-node --seed 510018 --rate 1000 --regions 80ms` | a7e94d7 | 4 | 85 | 68,002 | 1.23 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511004` | a7e94d7 | 4 | 67 | 203,512 | 0.87 | none |
| `run --scenario pass-lead --seed 510019 --rate 2000` | a7e94d7 | 4 | 75 | 136,253 | 0.18 | none |
| `run --scenario peers-disk --seed 510020 --rate 1000` | a7e94d7 | 4 | 75 | 67,099 | 0.61 | none |
| `run --scenario retire --seed 510021 --rate 2000` | a7e94d7 | 4 | 79 | 147,372 | 1.11 | none |
| `run --scenario rise --seed 510022 --rate 1000 --office BINARY` | a7e94d7 | 4 | 74 | 71,810 | 1.00 | none |
| `run --scenario rot --seed 510023 --rate 2000` | a7e94d7 | 4 | 93 | 131,642 | 0.70 | none |
| `run --scenario shared-damage --seed 510024 --rate 1000` | a7e94d7 | 4 | 84 | 76,948 | 0.40 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511005` | a7e94d7 | 4 | 97 | 198,174 | 0.90 | none |
| `run --scenario starve --seed 510025 --rate 1000` | a7e94d7 | 4 | 79 | 72,923 | 0.69 | none |
| `run --scenario stranded --seed 510026 --rate 1000` | a7e94d7 | 4 | 70 | 71,652 | 0.96 | none |
| `run --scenario tail --seed 510027 --rate 2000` | a7e94d7 | 4 | 57 | 140,184 | 0.41 | none |
| `run --scenario timed-outage --seed 510028 --rate 2000` | a7e94d7 | 4 | 50 | 43,509 | 3.42 | **two-seconds** |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511006` | a7e94d7 | 4 | 66 | 190,189 | 0.84 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511007` | a7e94d7 | 4 | 42 | 180,613 | 1.53 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511008` | a7e94d7 | 4 | 102 | 205,056 | 6.25 | **two-seconds** |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511009` | a7e94d7 | 4 | 121 | 174,604 | 1.14 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511010` | a7e94d7 | 4 | 78 | 179,160 | 0.93 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511011` | a7e94d7 | 4 | 57 | 177,296 | 4.28 | **two-seconds** |
| `run --scenario mixed --voters 5 --rate 1000 --duration 150s --office BINARY --seed 511012` | a7e94d7 | 4 | 47 | 184,946 | 1.62 | none |
| `run --scenario mixed --voters 7 --rate 2000 --duration 150s --office BINARY --seed 521001` | 435d440 | 8 | 57 | 358,452 | 1.30 | none |
| `run --scenario mixed --voters 7 --rate 1000 --duration 150s --regions 80ms --seed 521002` | 435d440 | 8 | 64 | 167,138 | 1.38 | none |
| `run --scenario rot --rate 2000 --seed 520023` | 435d440 | 4 | 73 | 130,007 | 0.85 | none |
| `run --scenario decay --rate 2000 --seed 520006` | 435d440 | 4 | 73 | 137,682 | 1.30 | none |
| `run --scenario failed-syncs --rate 1000 --seed 520008` | 435d440 | 4 | 72 | 67,648 | 1.11 | none |
| `run --scenario shared-damage --rate 1000 --seed 520024` | 435d440 | 4 | 72 | 73,017 | 0.41 | none |
| `regions --scenario lossy --rate 1000 --seed 520052` | 435d440 | 4 | 77 | 70,779 | 0.82 | none |
| `regions --scenario reroute --rate 1000 --seed 520054` | 435d440 | 4 | 66 | 105,886 | 1.58 | none |
| `regions --scenario policed --rate 1000 --seed 520053` | 435d440 | 4 | 68 | 66,434 | 3.96 | **recovers, two-seconds** |
| `regions --scenario cut-off --rate 1000 --clients-in 3 --seed 520055` | 435d440 | 4 | 67 | 74,729 | 2.56 | **two-seconds** |
| `regions --scenario narrow --rate 2000 --seed 520051` | 435d440 | 8 | 32 | 134,671 | 9.53 | **two-seconds** |
| `run --scenario mixed --voters 5 --rate 1000 --duration 300s --regions 80ms --seed 521004` | 435d440 | 4 | 45 | 327,287 | 1.64 | none |
| `run --scenario mixed --voters 5 --rate 1000 --duration 300s --office BINARY --seed 521003` | 435d440 | 4 | 44 | 376,935 | 1.06 | none |
| `run --scenario mixed --voters 13 --rate 1000 --duration 150s --seed 521006` | e8fd833 | 12 | 63 | 175,849 | 0.72 | none |
| `run --scenario retire --voters 7 --rate 25000 --duration 30s --seed 522001` | e8fd833 | 24 | 50 | 942,014 | 2.76 | **two-seconds** |
| `run --scenario mixed --voters 7 --rate 2000 --duration 150s --seed 521005` | 435d440 | 8 | 58 | 351,570 | 0.83 | none |
| `run --scenario retire --voters 13 --rate 25000 --duration 30s --seed 410003` | e8fd833 | 32 | 42 | 984,122 | 4.10 | **two-seconds** |
| `run --scenario retire --voters 7 --rate 25000 --duration 30s --seed 522001` | e8fd833 | 32 | 23 | 780,038 | 1.97 | none |
| `run --scenario retire --voters 13 --rate 25000 --duration 30s --seed 410003` | e8fd833 | 32 | 25 | 856,569 | 5.86 | **two-seconds** |

**The change of nodes at 25,000/s with 13 voters (R 49) breaks the bound,** also on the idle machine. Its median wait was 2.1 s, with all nodes and clients on the same cores. That looks like overload, but it was not traced,
nor run on separate machines. With 7 voters the bound held by 30 ms. At 1,000/s, 13 voters had [kept it](../bugs/links/slow-links.md#with-more-cores).

## An independent record

A model that wrote none of the code recorded 628,193 calls at 435d440, in six runs with power cuts, bad disks, lost packets, changes of members, rises of `apply` and an upgrade. Its own checker found no loss, fork or wrong answer.

| run | worst write, s | worst read, s |
|---|---|---|
| upgrade | 1.05 | 1.10 |
| disks | 0.57 | 0.71 |
| plain | 0.96 | 0.74 |
| members | 0.57 | 1.03 |
| rises | **2.92** | **2.45** |
| lost replies | 1.95 | 1.19 |

In `rises`, a client whose only node had just restarted got no answer for 2.9 s. That is near the SDK's timeout of 3 s for a dial, but **the cause is not known**, and it was seen once.
Outside the bound's check, 63 writes that depended on others took up to 2.9 s, and a call under a revoked key took up to 5.1 s to be turned away.
These runs had no gateway, no join from a snapshot and no peak load. Earlier testers' records of this release had isolated waits of 2.0 to 3.9 s that were not explained either.

## The rest

| check | commit | result |
|---|---|---|
| The simulator: 7,700 new seeds, from 110,000,000, in each of 13 tests | 435d440 | All 100,100 pass. |
| The 95 scripts of the bugs that were found in 0.2.0 | 435d440 | All hold. Two are checked replacements, since the originals can no longer set their case up. |
| Floods of every call and write, 5 s each | 175a02d | The others waited at most 0.68 s, and a node had at most 788 MB. |
| All orders of an upgrade's steps (`-orders`) | 175a02d | They pass. |
| Five nodes of 0.1.0, and of 0.2.0, upgraded at 2,000 writes/s and raised to version 3 | 9aad8fe | Both audits pass, and all 1,067 receipts of the command verify. |
| The demo, from a fresh clone on 2 cores | 435d440 | It passes. |

**Not run:** `go test ./...` on 2 cores, anything on separate machines, and the ledger of 100 million entries (R 50).
