# The wait between regions, and what a link costs

**The problem.** At 25,000 writes/s the p99 in regions A, B and C was 103, 114 and 195 ms, for floors of 80, 80 and 160. The goals are the floor
and 25 ms, and a bare echo's p99 and 5 ms. Seven voters now meet the first in A, and miss it by up to 3 in B and 1 in C over 60 s; they met it everywhere in one short, quiet run. **The second is missed.**

The setting is that of [regions-measured.md](../measurements/regions-measured.md), but on 6-core machines, and the echo is over UDP. The machines are uneven:
their hosts took up to two of the six cores for minutes at a time, and the same build then gave a p99 of 97 or 135 in A. So changes were judged by stamps
taken inside the nodes, in runs that alternated, and only differences that every pair showed are claimed. Times are in ms.

## The budget

A write from B through its entry node, p50 and p99 of each part beyond the distance. In the run for "before" B led, so that column is for a write from
A, which is the mirror image. "Now" is at 0.1% loss, on machines that were quieter, so the two columns are not a measure of the changes.

| part | before | now | least on these machines | |
|---|---|---|---|---|
| client: signing, two hops, verifying | 2.5 | 4 | 1.5 | The difference of two medians. A round trip inside a region is 1 to 2. |
| to the leader | 2.5; 8.5 | 1.0; 4.2 | 0 | Half of it is gathering. |
| checking and judging | 0.5; 6.8 | 0.2; 2.3 | 0.1 | |
| waiting for the root entry | 1.4; 5.4 | 1.2; 2.6 | 0 | Half of the interval. |
| to the relay | 2.0; 6.8 | 0.7; 5.2 | 0.1 | |
| from the relay to its neighbour | 1.9 | 0.9 | 0.5 | |
| a voter checks and applies | 1.1; 4 | 0.9; 2.2 | 0.5 | |
| its two syncs | 1.7; 7.2 | 1.3; 3.3 | 1.0 | |
| the last signature's way to the entry node | 4 | 1 | 0.5 | |
| answering | 0.2; 2.1 | 0.1; 0.6 | 0.1 | |
| in all, at the client | 20; 40 | 12; 22 | 4.3 | The echo's own p99 was 3 to 6. |

No part is over a third of the whole. The goal of the echo and 5 ms leaves 8 to 11 ms for a p99, and the medians alone add up to 8 in A and 12 in B.
The leader sends 20,000 packets a second and gets as many, and its machine spends 1.4 cores outside the node, most of it on those. Of those it sends, 8,000 are entries and
6,000 are for its own clients. It also collects its garbage every 3 s, for 30 to 65 ms, which is over 1% of the time.

## What was tried

| change | what it gained alone | |
|---|---|---|
| **No parity and no dealing on a path that loses nothing** ("bare" blocks). This is the change of design. | p50 4 to 5 less in A, 4 to 5 in B and 2 to 9 in C, in two pairs. The leader sends 128 Mbit/s, not 145, and its node takes 0.1 core less. | Kept. When 1% loss then begins, the worst wait is 171, 199 and 520, once. |
| Bare, with no gathering at all | No gain in the wait. A far entry node sent the leader 5,300 packets a second. | Forwarded writes are gathered for 0.5 ms, which leaves 1,500. |
| The leader's neighbours send their signatures straight to the far voters | They arrive 2 sooner. B's p99 was 130, 124 and 124, against 145, 143 and 130, on busy machines. | Kept, from 10,000 writes/s and for up to four far voters. It costs each neighbour 3 Mbit/s. |
| The lead moves from B to A after an election | 20 in C, in the half of all starts that B won. | Kept. At first any voter could attract the lead at any time, and jitter of 20 ms then moved it in the simulator. |
| Root entries 4 ms apart, not 2 | Nothing beyond the noise, in three runs. The leader took 0.15 core less. | Not kept. |
| No relay among the leader's neighbours, with the above | Nothing beyond the noise, in one run, for 25 Mbit/s more. | Not kept. |
| Shards dealt over a region | Not built. Every node would wait for a hop inside its region, where now the relay waits for none. The pipe carries the same bytes. | |

### BBR

Under BBR, bare blocks first gave C a p99 of 225 to 310. Three causes were guessed in turn.

| guess | change | p99 in C |
|---|---|---|
| The kernel paces a strand, so the end of a write waits. | A write is no larger than a millisecond of that pace, and the strand then rests. | 189, 224, 250, 308. Kept for the queue discipline fq, under which it was not measured. |
| Every ten seconds BBR cuts the window of the relay's short link to four packets. The stamps showed 60 ms lost there. | Short links leave BBR. | 224, 306 |
| It does the same to the one strand that carries a bare link. | No bare blocks under BBR. | 198, 223, 187 |
| | **Strands leave BBR too.** | 200, 189, 187. Kept. |

So the kernel's setting now matters only to clients' connections. BBR had been better at 1% loss, by 60 in C's p99, and that is given up.

## The uplink

With the leader's machine capped at 350 Mbit/s, and a blackout of 8 s, the far links heard of the overflow a round trip late and cut themselves to 8 to 45 Mbit/s.
The short link took what they left, so the queue stayed, and C's link stayed at 27 Mbit/s, which is less than the steady load.

| | s from the return, in C | the uplink |
|---|---|---|
| each link for itself | 8.6, 6.8, 7.5, 7.2, and once C's benchmark did not end in time | Dips to a third for a second. B's limit is four to eight times C's. |
| equal shares of what was being sent when the news came | 7.2, 7.1 | Half to three quarters used, since the cuts had begun by then. |
| **equal shares of the most that was lately sent** | 7.0, 7.1 | 95% used, with equal limits. |

The gain is in the worst case, and is not beyond the noise in the usual one: at that cap the bytes alone take over 5 s. A short link's round trip tells an uplink from two narrow paths.
A node with no busy short link has no such budget. Without the cap, bare blocks made no difference to the drain that showed: 4.3 and 4.1 s, against 7.4 and 4.0.

## Every row

Each run is on a new ledger at 25,000 writes/s, and no answer was wrong. Runs are of 16 to 22 s unless noted, which is short of the 60 s for which a rate should hold. Thirteen voters
share eight or nine machines. "BBR" is the machines' default, which links now leave. A semicolon separates runs, and the figures are for A, B and C.

One machine lost one to three of its cores to its host from the first of these runs on. It was B's relay in the rows marked *. For the others the regions were dealt again, and it ran C's clients.

| links | voters | build | TCP | p99 | worst | |
|---|---|---|---|---|---|---|
| clean, **60 s** | 7 | 0bb7262 | CUBIC | 98, 107, 186; 97, 105, 186; 100, 108, 183 | 231 | The echo had 84, 84, 162; 84, 84, 164; 89, 89, 164. The p99.9 was at most 110, 114, 209. A fourth run began late and gave no figures. |
| clean | 7 | 8f020a6 | CUBIC | 94, 100, 198; 98, 107, 195; 105, 108, 197 | 221 | The echo's p99 was 81 to 83, and 169 to 175 in C. The p99.9 was 101 to 121, and 204 to 209. The leader sent 127 to 132 Mbit/s. |
| clean | 7 | 8f020a6 | BBR | 96, 104, 198; 98, 107, 191; 104, 106, 193 | 294 | |
| clean | 7 | 89f8e56 | CUBIC | 101, 175, 262; 114, 145, 244; 117, 130, 215 | 295 | In turns with the two above. The leader sent 301 to 308 Mbit/s. |
| clean, 5,000 connections | 7 | 8f020a6 | CUBIC | 99, 108, 200; 105, 112, 214; 104, 108, 199 | 279 | |
| clean, no warm-up | 7 | 8f020a6 | CUBIC | 104, 107, 215; 104, 105, 214; 118, 114, 197 | 163, 161, 321 | The benchmark has just issued its bills, so it is not quite from idle. |
| clean | 13 | 8f020a6 | CUBIC | 113, 122, 209; 109, 118, 213; 112, 123, 209 | 292 | The leader sent 131 to 136 Mbit/s. |
| 0.1% loss | 7 | just before cea6c31 | CUBIC | 97, 102, 181 | 218 | The quiet run of the budget. The echo had 86, 86, 163. |
| 0.1% loss | 7 | 8f020a6 | CUBIC; CUBIC; BBR | 117, 127, 188; 102, 105, 188; 104, 112, 203 | 228 | |
| 0.1% loss | 13 | 8f020a6 | CUBIC | 106, 120, 206 | 229 | |
| 0.1% loss * | 7 | 8beea06 | CUBIC | 107, 118, 183; 171, 205, 185; 167, 176, 185 | 264 | |
| 0.1% loss * | 7 | 8beea06 | BBR | 171, 221, 185; 170, 251, 185; 159, 164, 187 | 344 | |
| 0.1% loss * | 13 | 8beea06 | CUBIC thrice; BBR | 180, 304, 194; 173, 266, 191; 180, 261, 204; 175, 274, 202 | 851 | |
| 0.1% loss * | 7 | 89f8e56 | CUBIC | | | It did not finish. |
| 1% loss | 7 | 8f020a6 | CUBIC; BBR | 101, 108, 195; 102, 106, 204 | 241 | |
| 1% loss | 13 | 8f020a6 | CUBIC | 112, 124, 255 | 291 | |
| 100 Mbit/s | 13 | 8f020a6 | CUBIC; CUBIC; BBR | 142, 112, 219; 116, 128, 207; 181, 117, 212 | 268 | A's two high figures are not explained. The leader sent 162 Mbit/s. |
| 100 Mbit/s * | 13 | 8beea06 | CUBIC; CUBIC; BBR | 179, 1041, 197; 175, 286, 192; 150, 184, 196 | 1537 | |
| 100 Mbit/s, a node joins in B | 13 | just before cea6c31 | CUBIC | 191, 743, 225 | 1272 | It shared a machine with B's clients, and voted after 6 s. |
| the same * | 13 | 8beea06 | CUBIC; CUBIC; BBR | 184, –, 189; 183, 1295, 199; 181, 644, 195 | 1556 | It voted after 6 to 12 s. In the first run B's benchmark did not end in time. |
| 0.1% loss, 8,000/s from a region with no node, 14 s | 7 | 8beea06 | CUBIC thrice; BBR thrice | 350; 334; 385; 327; 330; 328 | 822 | |
| five regions, clients in B and C | 25 | 8f020a6 | CUBIC; BBR | 179, 325; 178, 338 | 424 | Up to three voters on a machine, and two regions are one machine each. |
| the same at 0.1% loss | 25 | just before cea6c31 | CUBIC | 195, 276 | 509 | |

## What is left

- **A relay that is slow is kept.** While its machine was starved it added 20 to 90 ms for its whole region, and so for A, although its neighbour was sound. The leader could compare when
  their answers to a heartbeat come, and change the relay without sending anything again. In a drain every relay is slower than its neighbours, so that needs care.
- The leader's own clients cost it as many packets as two regions' streams.
- The collector's pauses, and the half interval before a root entry.
