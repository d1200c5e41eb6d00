# Where the time goes

The main job at full size: twelve voters of 8 cores on separate machines, with a generator and a bare echo in each of three regions. The round trips are 80 ms from A to B, 160 from A to C, and 180 from B to C. The leader is in A.

- **At the peak the median is 1.1 to 1.3 times the limit, and the p99 1.3 to 1.7 times.** The machines mostly wait, for the distance. What is above the limit is the wait for a root entry, and machines that their hosts starve.
- **The top rates are a half to a third of the limit.** The leader's machine is the busiest, yet a sixth to a third of it is idle while threads queue for a core. A write then waits some milliseconds at each of a dozen hand-overs.
- **Sealed calls do not reach the peak,** since the clients run out of processors.

## Method

The build was `a2e02b23`, with stamps laid over it. They followed a sample of requests and every round on all 15 machines, whose clocks a UDP echo aligned. Each trial had a new genesis and measured for 9 to 20 s, of which 5 were stamped and profiled.
Each row is one run, so no rate here counts as held. No answer was wrong.

The machines were virtual (Zen 5). They tunnel their packets with their own cores, so an echo within a region takes 1.5 ms on quiet machines. **The hosts took up to half of the time of three to five machines in every run.** That is *stolen* time below.

## Beside the limit

The limit of a wait is the distance to the signatures of a majority, which is 80, 80 and 160 ms. We add the echo to the entry node (1.5), two syncs (1.0), and the checks and signatures on the way (0.5).
The limit of a rate is the leader's 8 cores, less 1.3 for the tunnel, over the [roofline's](earlier-figures.md) best known cost at a leader. That is 13.1 µs for a write that is signed alone, 3.4 in batches, and 4.3 at the 11 writes to a signature that the SDK reached.

| three regions | saved a second | p50 in A, B, C | p99 | limit |
|---|---|---|---|---|
| the peak, shared signatures | 25,000 | 97, 105, 180 | 120, 139, 207 | 83, 83, 163 |
| the peak, clear calls by number | 25,000 | 97, 109, 177 | 128, 160, 225 | the same |
| the peak, sealed calls | at most 16,000; the run was cut off | | | |
| 9,000 clear calls | 9,000 | 91, 94, 174 | 97, 107, 198 | the same |
| 9,000 sealed calls | 9,000 | 94, 101, 184 | 362, 603, 1,127 | the same, but a new holder's first call needs more trips |
| 250,000, shared | all | 111, 136, 263 | 232, 247, 295 | |
| 150,000, signed alone | all | 169, 196, 293 | 248, 352, 366 | |
| 450,000 in batches of 64 | 349,000 | 192, 238, 310 | timed out | |

| one region | saved a second | p50 | p99 of the worst generator | limit |
|---|---|---|---|---|
| the peak, shared | 25,000 | 11 | 17 on quiet generators, 57 on a starved one | 4.5 ms |
| 180,000, signed alone | all | 65 | 591, while Go's tracer ran | 510,000 a second |
| 260,000, signed alone | 237,000 | 268 | 2,429 | |
| 350,000, shared | all | 34 | 117 | 1,560,000 |
| 450,000 in batches | all | 23 | 98 | 1,970,000 |
| 700,000 in batches | 570,000 | 158 | timed out | |

## The phases of a write

Each cell is the typical request and then the slowest 1%, in ms. Those are the means of the middle tenth and of the slowest hundredth, by the whole wait. The voter is the one whose signature completes the entry node's majority.
For B and C that voter is sometimes near and sometimes far, so read replication and the signatures' way back together.

| | peak, from A | from B | from C | 250,000 shared, from A | one region: peak | 180,000 alone | 350,000 shared | 450,000 batched |
|---|---|---|---|---|---|---|---|---|
| the client gathers and signs | 0.7; 1.0 | 1.0; 1.5 | 1.6; 4.5 | 1.3; 1.3 | 0.7; 16.1 | 1.7; 434 | 1.8; 4.4 | 0.3; 4.5 |
| to the entry node | 1.2; 1.4 | 2.9; 7.0 | 1.9; 4.3 | 2.4; 2.4 | 1.4; 6.3 | 9.9; 11.8 | 3.6; 8.1 | 1.8; 1.3 |
| to the leader's queue | 0; 0 | 41.5; 44.2 | 80.4; 80.7 | 0.1; 0.1 | 0; 0.1 | 3.9; 39.0 | 0.2; 2.0 | 0.1; 0.1 |
| in that queue | 0; 0 | 0.2; 0.1 | 0.2; 0.3 | 0.1; 0 | 0; 0.2 | 3.0; 8.5 | 0.2; 1.7 | 0.2; 0.1 |
| checking | 0.1; 0.1 | 0.1; 0.1 | 0.1; 0.1 | 0.6; 0.5 | 0.1; 0.2 | 3.7; 2.8 | 0.9; 1.7 | 0.6; 0.5 |
| ordering | 0; 0 | 0; 0.1 | 0; 0.1 | 0.5; 0.3 | 0; 0.1 | 14.9; 18.8 | 1.5; 13.2 | 0.6; 0.4 |
| waiting for a root entry | 2.8; 3.3 | 2.8; 3.0 | 2.8; 3.3 | 3.1; 3.0 | 3.2; 2.6 | 5.7; 6.7 | 3.2; 5.6 | 3.0; 3.7 |
| replication | 44.5; 53.3 | 37.6; 32.7 | 39.0; 29.4 | 41.2; 13.8 | 1.2; 1.3 | 20.8; 24.7 | 6.5; 11.6 | 4.5; 26.1 |
| the voter checks and applies | 1.5; 2.4 | 1.6; 1.8 | 1.1; 1.1 | 11.7; 85.6 | 0.6; 0.7 | 14.7; 17.9 | 4.9; 6.8 | 3.9; 53.7 |
| it syncs twice, and signs | 4.2; 10.0 | 5.1; 8.7 | 2.1; 1.8 | 7.5; 54.9 | 1.3; 1.4 | 9.6; 9.2 | 3.4; 7.7 | 3.3; 4.3 |
| signatures back, and the certificate | 41.4; 42.0 | 10.6; 25.9 | 45.2; 54.8 | 37.4; 10.7 | 1.1; 1.3 | 20.3; 23.5 | 4.3; 12.9 | 2.4; 6.5 |
| the proof | 0.1; 0.1 | 0.2; 0.6 | 0.1; 0.1 | 0.6; 0.7 | 0.1; 0.2 | 9.8; 14.1 | 1.7; 13.3 | 0.6; 1.3 |
| to the client | 1.3; 1.6 | 2.9; 5.0 | 4.1; 17.6 | 3.9; 5.9 | 1.6; 19.8 | 6.3; 4.9 | 4.2; 4.9 | 1.5; 1.8 |
| verification | 0.1; 0.1 | 0.1; 0 | 0.1; 0.1 | 0.2; 0.2 | 0.1; 1.4 | 0.3; 3.4 | 0.3; 0.7 | 0.2; 0.3 |
| **in all** | 98; 116 | 107; 131 | 179; 198 | 111; 180 | 11.6; 52 | 125; 619 | 37; 95 | 23; 104 |

## When half, 90% and the last of the voters had a round

These are ms from the leader's root entry, for the median round. The p99 of the last voter follows in brackets.

| | received | applied | synced and signed | committed |
|---|---|---|---|---|
| regions, the peak | 43, 81, 82 (85) | 44, 83, 83 (86) | 46, 84, 85 (90) | 87, 94, 96 (110) |
| regions, 250,000 shared | 44, 183, 548 (825) | 48, 338, 781 (933) | 51, 379, 858 (1,051) | 107, 338, 782 (933) |
| one region, the peak | 1.0, 2.7, 4.8 (25) | 1.6, 3.4, 5.8 (27) | 2.8, 7.3, 12 (48) | 10, 14, 15 (36) |
| 180,000 alone | 11, 185, 299 (533) | 23, 318, 384 (580) | 28, 331, 407 (595) | 75, 324, 385 (605) |
| 350,000 shared | 3.9, 173, 259 (426) | 7.7, 263, 351 (488) | 10, 292, 386 (531) | 27, 266, 352 (493) |
| 450,000 batched | 3.5, 1,015, 1,183 (1,378) | 6.4, 1,119, 1,258 (1,396) | 8.8, 1,150, 1,286 (1,425) | 20, 1,119, 1,260 (1,396) |

In one region a follower hears of a commit late on purpose, if no client waits there.

## What the machines were doing

These are shares of 8 cores, by the kernel's count. *Sending* is the node's system calls, and the tunnel with the rest of the kernel. By the profiles, a quarter to a half of those calls' time is for files and the rest for sockets and wake-ups.
*Disk* is idle time with a sync under way. The follower is a typical one that was not starved.

| | computing | sending | disk | waiting | stolen | threads that queue for a core | the turn is held |
|---|---|---|---|---|---|---|---|
| regions, the peak: leader | 15% | 18% | 2% | 55% | 5% | 0.4 | 25% |
| a follower | 7% | 8% | 2% | 81% | 2% | 0 | 11% |
| regions, 250,000 shared: leader | 38% | 23% | 2% | 30% | 3% | 2.0 | 54% |
| a follower | 26% | 11% | 2% | 55% | 4% | 0.3 | 29% |
| 180,000 alone: leader | 42% | 31% | 2% | 17% | 6% | 3.5 | 83% |
| a follower | 31% | 8% | 3% | 58% | 1% | 0.3 | 22% |
| a generator | 34% | 14% | 0 | 44% | 5% | 0.6 | |
| 350,000 shared: leader | 41% | 29% | 2% | 23% | 3% | 3.1 | 78% |
| 450,000 batched: leader | 38% | 24% | 2% | 32% | 0 | 2.2 | 61% |
| a follower | 32% | 11% | 5% | 52% | 1% | 0.2 | 36% |

At the peak all wait for the distance and for the next round. At the top rates the followers wait for the leader.
The leader's turn computes for only 45% of the time with single writes, and 48% in batches. By Go's trace it sleeps for 3% at the desk's lock, 1% at the hub's, and 1 to 1.5% for the digest's helpers. For the rest it waits for a core.

## Why the last were last

- **At the peak between regions,** by distance. The slowest requests of A and B waited for the three voters of B whose hosts took a third of their time, since those regions need three of B's four signatures. The slowest of C were held up by their own starved generator, whose bare echo was 23 ms late at the p99.
- **At the top rates,** the last two or three voters were those whose hosts took 2.3 to 3.9 of their 8 cores. They trailed by up to 2 s, and no commit waited for them. But C needs all its own voters or else B's, so two starved ones cost it 80 ms.
- **Near the top,** the slowest requests waited at the leader: behind the ordered goroutine's queue, and then in their member's window and in the SDK. No fault occurred, and no voter had more work but the relays.
- **Sealed calls:** a generator's profile has 28% in the book's database, and 14% in checking the proofs of numbers. The voters were 80% idle.

## After the leader's changes

This is the build of [the leader's turn](../decisions/the-leaders-turn.md), with the store's changes of the same day. The machines were Zen 4, which are slower than those above, and the hosts took up to 2.5 cores of some followers. Each row is one run.

| | for | saved | p50 | p99 | the leader: computing, sending, disk, waiting, stolen; its turn |
|---|---|---|---|---|---|
| regions, the peak | 13 s | all | 92, 98, 173 | 119, 129, 193 | 17, 21, 3, 52, 5%; 29% |
| regions, 250,000 shared | 60 s | all | 109, 114, 198 | **182, 187, 277** | 42, 26, 3, 22, 5%; 65% |
| one region, 175,000 alone | 60 s | all | 54 | 221 | 6.0 cores busy; 78% |
| one region, 470,000 batched | 60 s | all | 42 | 215, and 505 on one generator | 5.8 cores busy; 82% |

A's p99 at the peak was 113 to 137 in the first four seconds, which we did not stamp, and 96 to 107 in each later one. In the two last rows it was about 100 in a typical second, and a few seconds reached 300 to 700. We did not stamp those, so we do not know why. No node took over 1.6 GB.

| typical; slowest 1% | peak, from A | from B | from C | 250,000, from A | from B |
|---|---|---|---|---|---|
| the client, and to the entry node | 2.0; 2.9 | 2.3; 3.4 | 1.5; 2.8 | 3.5; 6.9 | 2.8; 3.4 |
| to the leader, and in its queue | 0; 0.1 | 40.9; 41.3 | 80.6; 81.2 | 0.1; 0.9 | 41.6; 47.1 |
| checking and ordering | 0.1; 0.4 | 0.2; 0.3 | 0.2; 0.3 | 1.1; 10.6 | 1.3; 10.3 |
| waiting for a root entry | 2.2; 3.2 | 2.3; 2.9 | 2.4; 2.7 | 3.2; 7.3 | 3.2; 6.5 |
| replication, and signatures back | 82.7; 84.9 | 45.2; 52.2 | 84.3; 92.3 | 86.6; 99.4 | 47.6; 56.5 |
| the voter checks and applies | 1.1; 1.7 | 1.5; 2.4 | 1.3; 2.7 | 3.5; 6.3 | 4.3; 2.3 |
| it syncs twice, and signs | 1.8; 4.5 | 4.0; 14.2 | 2.5; 9.3 | 2.2; 4.8 | 3.2; 16.4 |
| proof, to the client, verification | 1.6; 1.9 | 2.0; 4.2 | 0.9; 1.7 | 2.0; 2.9 | 2.5; 4.0 |
| **in all** | 92; 100 | 98; 121 | 174; 193 | 102; 139 | 107; 146 |

Half, 90% and the last of the voters had signed the median round after 44, 84 and 86 ms at the peak, and after 48, 101 and 140 at 250,000. The last was mostly the voter of C that lost most time to its host.
