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

## At 7a26691d

The machines were as before. The hosts took up to 28% of a machine's time, and mostly under 10%. Each row is one run, and no answer was wrong. 0.3.0 did not run beside it.

| round trips | offered | for | saved a second | p50; p99 for each generator, ms | busy: leader; followers |
|---|---|---|---|---|---|
| 1 ms | 150,000, each signed alone | 60 s | all | 28 to 30; 94, 94, 101 | 71%; 30 to 38% |
| | 250,000, each signed alone | 15 s | 142,000 | 206,859 timed out | 64%; 36 to 48% |
| | 400,000 in batches of 64 | 60 s | all | 23; 115, 109, 156 | 57%; 34 to 44% |
| 80, 160, 180 ms | 25,000, shared | 60 s | all | 95, 101, 179; 125, 137, 216 | about 24%; 10 to 20% |

The first row holds, with nothing to spare. The third does not, by its p99; the leader took 1.3 GB in it. With single writes the leader does twice a follower's work, because all
clients enter there, and it tops out with cores idle. It was not profiled. Between regions the p99 is 45, 57 and 56 ms over the round trip, against
19 to 23 [on one machine](../decisions/the-peak.md). The leader's machine lost 17% of its time, which may or may not account for that.

The faults ran between the regions, at 25,000 writes/s with shared signatures, one after another on one ledger. An outage kills every node, and its waits count from when the seventh has opened its stores.

| fault | worst client, s | target |
|---|---|---|
| the leader is killed, three times | 0.52 at worst | 0.5 |
| it is stopped, three times | 0.70, 0.85, 0.70 | 0.8 |
| every write of a 10 s outage, with a timeout of 30 s | 2.12, 2.50, 2.21 | 2 |
| a new write after those | 1.41, 1.26, 1.13 | 2 |
| a new write after an outage of 60 s, at 100 Mbit/s | 1.37 | 2 |

The benchmark reports whole seconds, so "a new write" leaves out those of the second in which the majority came back. After the long outage that second's last write, old or new, ended at 3.3 s.
A leader stood 0.47 s after each short outage, and the nodes opened their stores up to 0.4 s apart.

## The third question

Between regions the p99 is over twice as far above the round trip on separate machines as on one, so one machine cannot show where that time goes. Nor can it show why a leader with 8 cores
stops at 150,000 single writes a second while some are idle. So: which stages of a write hold the median and the tail on separate machines, how much of that does a bare echo
suffer too, and what does each candidate change gain there? The same twelve voters and three generators answer these.

[Hops between regions](../decisions/hops-between-regions.md) and [a full leader](../decisions/a-full-leader.md) have the answers. Two runs with a starved generator reported wrong answers, by a fault of our script:
the generator outlived its run, and met the next run's empty network, which had the same genesis.

## The fourth question

On one machine only a leader and one follower can have 8 cores each, and one follower flatters. So: after [following the load](../decisions/following-the-load.md) and the end of
[the long tail](../decisions/the-long-tail.md), which rates do twelve voters of 8 cores hold, beside 0.5.0 on the same machines, and what stops the leader then? The same twelve voters and three generators answer this.

These machines were Zen 3, and slower than the Zen 5 above, so only the two builds compare. The hosts took up to 40% of some followers' time, and little of the leader's. Each row is one run on a new ledger, and the builds took turns.
The new build had all the changes of those two pages. A write timed out after 3 s.

| offered | for | build | saved, thousands a second | p50 for each generator, ms | p99 | the leader's turn; cores; MiB |
|---|---|---|---|---|---|---|
| 250,000 in batches of 64 | 60 s | new | all | 19, 20, 20 | **46, 47, 47** | 75%; 3.8; 949 |
| | | 0.5.0 | all | 29, 30, 29 | 152, 142, 148 | 78%; 4.3; 1,018 |
| 330,000 in batches | 60 s | new | 325 | 98, 102, 99 | 2,177, 1,400, 2,380 | 96%; 4.8; 1,414 |
| | | 0.5.0 | 290 | 178, 202, 173 | timed out | 91%; 4.9; 1,740 |
| 520,000 in batches | 7 s | new, with the reverted change to the desk | 422 | | timed out | 84%; 5.0; 922 |
| | | 0.5.0 | 355 | | timed out | 90%; 5.0; 1,007 |
| 120,000, each signed alone | 60 s | new | all | 101, 101, 102 | 536, 648, 663 | 93%; 4.3; 878 |
| | | 0.5.0 | all | 72, 72, 73 | 478, 531, 508 | 90%; 4.3; 742 |
| 170,000, each signed alone | 7 s | new | 168 | 248, 206, 309 | 1,680, 2,222, 2,302 | 100%; 4.9; 747 |
| | | 0.5.0 | 132 | 324, 860, 312 | timed out | 97%; 4.6; 636 |
| 200,000, shared, in three regions | 12 s | new | all | 186, 273, 225 | 251, 352, 337 | 82%; 4.4; 730 |
| | | 0.5.0 | all | 126, 124, 210 | 316, 354, 369 | 84%; 4.6; 688 |

Only the first row holds. At 330,000 the median rose from 50 to 150 ms within the minute, as the store grew. **At 120,000 single writes, and at the median between regions, the new build was the slower,** which [shorter runs in turn](the-leaders-processor.md) did not confirm.
[Following the load](../decisions/following-the-load.md#what-stops-the-leader-now-and-what-to-try) says what stops the leader.

One trial reported wrong answers, by the same fault of our script as before. Its nodes started 13 s late, so the generators outlived them and met the next trial's empty network. No other run had any.

## The fifth question

Only a leader with a machine to itself fills its ordered goroutine. So: with the same machine leading and the builds alternating, are single writes and the regions slower than in 0.5.0, through which change,
and what gives the ordered goroutine its processor without a privilege? The same twelve voters and three generators answer this.
[Single writes, and the leader's processor](the-leaders-processor.md) has the answers.

## The sixth question

One machine cannot give twelve voters 8 cores each, nor real hops. So: at the peak and at each top rate, how long does a write spend in each phase, when have half, 90% and all of the voters
done theirs, and what are the machines doing meanwhile? And what does each change to the leader then gain? The same twelve voters and three generators answer this.
[Where the time goes](where-the-time-goes.md) has the answers.
