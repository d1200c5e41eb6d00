# The soak of 0.6.0 on separate machines

**The test failed: the bound of 2 s broke after six of seven power cuts, with waits of up to 4.9 s.** It held through the other 41 faults and both changes of nodes.
No answer was wrong or missing, and the ledger passed its audit. There was one run, at 0d118c6d, by a model that had not written the code.

## The question

Do twelve voters in three regions, at 25,000 writes/s, bear half an hour of faults and two changes of nodes with no late write? [0.4.0 did not](soak.md).
One machine has too few cores for that, and its power cuts are only a model. The smallest cluster that answers it has 17 machines: twelve voters, two nodes to vote in, and a generator in each region.

## The run

The regions A, B and C were 80 (A–B), 160 (A–C) and 180 ms (B–C) apart, with four voters in each. A node had 8 virtual cores of AMD EPYC without AVX-512, and a generator had 4.
Packets of up to 60,000 bytes went through tunnels on those cores. No machine was chosen or replaced for its speed. Each generator ran this, beside a bare UDP echo to the other two:

```sh
tidewater bench --dir net --json --timeline --shared --rate 8333 --live 300000 --duration 1830s --timeout 40s
```

A fault came about every 31 s, one at a time, from second 43 to second 1,674. A power cut dropped what the log, the state and the platform counter had not synced. The archive was on another volume, which it spared.
Every machine noted each second how much time its host had taken ("stolen"), and its process's time and memory.

A wait across a power cut counts from when the seventh node had opened its stores. For a region that was cut off with its clients, it counts from the first echo that got through again. Every other wait counts whole.
The generators report the worst wait of each second, so late writes are listed here by their fault, and were not counted.

## The answers

The generators' model checked 45,701,900 saved writes and 46,270 refusals. None was wrong, and no write ended as unknown. No node logged an error, or stopped by itself. After 42 terms, all twelve voters had committed the same 47,044,339 entries.

`tidewater audit` replayed the packs of n6, n11 and the joiner n14, one in each region, in under 110 s. Each held all but the last 34 entries, and all three were valid and had the same root.
They hold 46,626,857 writes. That is the saved ones, the 900,000 bills that the generators began with, and 24,957 more, which fits the second of warm-up. Receipts were not kept, so they were not looked up one by one. An audit of an export was begun, and not finished.

In the median second, the p50 and p99 were 95 and 105 ms in A, 98 and 109 in B, and 180 and 194 in C.

## The late writes

All had been waiting through a power cut of 10 s at every node. A new write is one from the generator's first whole second after the opening. The reports cannot tell the writes of the part second before it from the backlog.

| second | entries, millions | last waiting write in A, B and C, s | worst new write, s | worst echo, ms | cores stolen from the leader, and most from another voter | what the logs show |
|---|---|---|---|---|---|---|
| 167 | 5 | 1.80, 1.82, 1.88 | 0.95 | 188 | 0.0, 0.2 | This one was in time. |
| 477 | 13 | **2.73, 2.67, 3.22** | 1.75 | 188 | 0.1, 4.7 | Five voters in B and C lost about a core or more, and three of them fell behind. The leader dropped B's relay. |
| 607 | 16 | 1.79, 1.86, **2.32** | 0.84 | 185 | 0.0, 0.6 | The leader dropped C's relay three times. |
| 1,010 | 26 | **2.43, 2.41, 2.33** | 0.88 | 191 | 0.0, 1.9 | One starved voter in A lagged. |
| 1,240 | 32 | **3.60, 3.71, 4.27** | 1.25 | 199 | 0.8, 1.4 | Nothing. |
| 1,519 | 39 | **4.70, 4.65, 4.86** | 1.41 | 206 | 0.0, 2.6 | One starved voter in A lagged. No other lost over 0.4 cores. |
| 1,674 | 43 | **2.65, 2.63, 2.85** | 1.08 | 192 | 0.1, 0.9 | Two voters in A lagged. |

The echo lost nothing during these, and no generator lost over 0.6 cores. Each time a leader stood 0.5 to 0.8 s after the opening, and kept the lead. So the rest is [the drain](../decisions/cold-start.md), which is the known issue `peak-backlog`.

**The slowest drain was not short of processors.** At second 1,519 the leader used 3.5 of its 8 cores throughout, with none stolen, and the followers about 2 after the first second. The backlog went at some 90,000 writes a second, new ones included.
At second 1,240 it was much the same. In the one drain that was in time, leader and followers alike used about 4 cores.
The slow leader's machine spent 0.8 of a core waiting for its disk, against 0.3 at its followers. We infer that the leader waits for rows that are not yet in its cache, but no trace was taken.
The ledger's size does not explain it alone, since the last drain was 2 s quicker on a larger ledger, under another leader. A next run should trace the leader's reads on 40 million entries.

## The other faults

Each figure is the worst wait of one fault in any region, in the order of the run.

| fault | worst waits, s |
|---|---|
| The leader is killed, and starts again after 6 s. | 0.61, 0.40, 0.42, 0.41, 0.41 |
| Two leaders are killed 2 s apart. | 0.73, 0.71, 0.72 |
| The leader is stopped for 6 s. | 0.76, 0.88, 0.79, 0.84, 0.78, 0.99 |
| The voters of A, which has the leader, are killed for 8 s. | 1.05, 0.92, 0.90 |
| The same in B, and in C | 0.65, 0.54, 0.62; 0.89, 0.74, 0.77 |
| The voters of A are cut off for 8 s. | 1.42, 1.29, 1.33 |
| The same in B, and in C | 0.86, 0.85, 0.84; 1.00, 0.97, 0.99 |
| The route between A and B is cut for 8 s. | 1.13, 1.16, 1.05 |
| C, A or B is cut off with its clients for 8 s. | 1.95, 1.03, 0.98 |
| 1% of packets between A and B are lost for 20 s. | 0.45, 0.33, 0.34 |
| n13 replaces n1, and n14 replaces n2. Both old nodes led at the time. | 0.36, 0.39 |
| The retired node is switched off. | 0.27, 0.36 |
| None | 0.75 in the first seconds, and at most 0.37 later |

The 1.95 s leaves little margin. The host was taking 2.7 of the leader's cores then.
Wherever voters were killed, stopped or cut off without their clients, the worst wait came at the loss and not at the return. In 0.5.0 a return had cost up to 2.96 s.
Each change of nodes took under 20 s from its proposal.

For comparison, 0.4.0 on Zen 5 had waited 0.52 s for a killed leader and 0.70 s (0.70–0.85) for a silent one, in three tries each. A new write had waited 1.26 s (1.13–1.41) after every node was killed for 10 s, and 1.37 s after 60 s with 100 Mbit/s between the regions.
Those were other machines, so the two releases cannot be ranked by these figures.

## Memory and stolen time

| node | n1 | n2 | n3 | n4 | n5 | n6 | n7 | n8 | n9 | n10 | n11 | n12 | n13 | n14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| most resident memory, MiB | 932 | 1,129 | 1,492 | 1,463 | 1,367 | 1,394 | 1,426 | 1,404 | 1,484 | 1,463 | 1,481 | 1,452 | 1,327 | 1,499 |
| cores stolen, on average | 0.07 | 0.03 | 0.38 | 0.39 | 0.42 | 0.09 | 0.18 | 0.15 | 0.45 | 0.75 | 0.15 | 0.18 | 0.49 | 0.14 |

The most memory rose from about 1,150 MiB at 15 million entries to these figures at 47 million. No process lived longer than eight minutes, so the run says little about leaks.
The generators took at most 1,745, 1,136 and 1,263 MiB.
