# Twelve voters on separate machines

## The question

On one machine twelve voters run out of processors together, so a run there shows only what a write costs in all. It cannot show what limits a leader that has
8 cores to itself, nor the wait between regions without the nodes' crowding in it. So: at what rate does the new write path stop when each voter has a machine,
what is the leader doing then, and how far is each region's p99 above its round trip? The smallest cluster that answers this is twelve voters and a load generator for each region.

## Halfway, at d8ba790

Each machine had 8 virtual Zen 5 cores. Packets of up to 60,000 bytes went through tunnels, which took 0.5 to 0.9 of a core on the leader. The hosts took up to half
of the time of some machines away. Each row is one run of 12 or 15 s on a new ledger, so no rate here counts as held. No answer was wrong.

| round trips | offered | build | saved a second | p99 for each generator, ms | cores: leader; followers |
|---|---|---|---|---|---|
| 2 ms | 25,000, shared | new | 25,000 | 31, 20, 20 | 1.6; 0.4 to 0.8 |
| | 150,000, each signed alone | 0.3.0 | 141,000 | 5,702, 1,584, 2,322 | 4.6; 2.5 to 3.9 |
| | the same | new | 150,000 | 122, 121, 114 | 4.3; 2.2 to 3.1 |
| | 250,000, each signed alone | new | 140,000 | timed out | 3.4, on a machine that lost 39% of its time; 2.2 to 3.2 |
| | 600,000 in batches of 64 | new | 391,000 | timed out | 5.5; 3.2 to 4.6 |
| | 900,000 in batches of 64 | new | 363,000 | timed out | |
| 80, 160, 180 ms | 25,000, shared | 0.3.0 | 25,000 | 135, 132, 251 | |
| | the same | new | 25,000 | 110, 123, 228 | 1.9; 0.5 to 1.1 |
| | 250,000, shared | new | 246,000 | 238, 283, 339 | 4.1; 2.1 to 3.6 |

The ordered goroutine was no longer the limit. By the leader's profile it was 46% busy at 150,000 single writes/s, and 61% at 391,000 batched ones, which is 3.1 and 1.6 µs a write.
The leader still did about half as much again as a follower. With single writes a quarter of its time went to signatures, and a sixth to system calls.

## The second question

One machine of 32 threads runs out of processors while twelve voters drain an outage's backlog, so it cannot show whether that takes under 2 s. Nor can it show which rate holds for 60 s with 8 cores
for each voter, or a failover's wait without the nodes' crowding in it. The same twelve voters and three generators answer these.
