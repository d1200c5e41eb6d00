# An old ledger on real nodes

The store had been run behind real nodes only on 40 million entries, for seconds, with a p99 of 81 to 752 ms that nobody could explain. This is the search for
the cause, and the first long run. Every run has three nodes and the load on **one** machine and **one** virtual disk, at 25,000 writes/s in batches of 64.

[A later run](a-disk-each.md) gave each node a disk of its own.

Beside each ran a probe that knows nothing of the ledger. It times a direct read of 4 KB every 2 ms, a write with `fdatasync` every 5 ms, and a wake-up.

## The p99 is the disk's

On a quiet machine, with 16 million live bills, a store of 1.5 GB read past the page cache, and 0.64 reads a write. Three runs each, of 4 to 22 s.

| | p50, ms | p99, ms | probe's p99 of a sync, ms | a follower's CPU µs a write |
|---|---|---|---|---|
| fresh ledger | 4.0–4.4 | 7.4, 12, 13 | 1–4 | 27–32 |
| old ledger | 6.9–9.7 | 17, 21, 37 | 3–11 | 38–45 |
| fresh ledger, beside a program that only reads 48,000 pages a second in the same bursts | 5.0–7.3 | 17, 24, 35 | 6–14 | 25–31 |

The last row is the control: a fresh ledger has the old one's p99 as soon as the disk takes three nodes' reads. The disk has one queue, so a sync waits behind them. The control's
reader uses threads, and delays the probe more than the nodes do, so it may flatter them. We expected stalls in flushes, merges, the collector or the removal of
files, and no second's figures showed one. Two merges at 50 MiB/s did take a second's p99 from 12–14 ms to 14–24.

## Thirty minutes on 100 million entries: the peak was not held

30 million bills were issued and 70 million other writes made; updates fell evenly on 26 million of the bills. To fit the disk, the three nodes began with hard links to the same
files. Two had 320 MiB of `cache_bytes`, which leaves about as few rows cached as 720 million keys would, and the third had the default. The build had none of the changes below but the exact feed index.

The machine was busy with other work, and its disk gave about 50,000 reads a second where the load needed 54,000. The nodes saved 21,300 writes/s, 6.6 million writes
timed out after 10 s, and no answer was wrong. There was no election. A fresh ledger beside it had a p99 of 84 ms in minute 6 and 79 in minute 16, and one of 209 before the run began.
Pairs in the columns for memory and reads are the small cache and the default.

| minute | load average | thousand saved/s | p99 of the median and the worst second, ms | probe's p99: read, ms | sync, ms | most MiB | reads a write | bytes a write |
|---|---|---|---|---|---|---|---|---|
| 1 | 112 | 19.8 | 7848, 10027 | 13 | 25 | 1099, 1206 | 0.72, 0.71 | 785 |
| 2 | 134 | 19.0 | 9044, 10027 | 13 | 26 | 1122, 1474 | 0.69, 0.66 | 1362 |
| 3 | 125 | 22.3 | 4915, 10027 | 11 | 25 | 1050, 1573 | 0.71, 0.62 | 282 |
| 4 | 117 | 23.0 | 4153, 10027 | 11 | 25 | 1100, 1736 | 0.73, 0.60 | 374 |
| 5 | 113 | 24.7 | 6881, 9896 | 11 | 22 | 1092, 1769 | 0.72, 0.56 | 402 |
| 6 | 116 | 25.1 | 1520, 3047 | 10 | 21 | 997, 1655 | 0.77, 0.58 | 283 |
| 7 | 147 | 24.7 | 483, 8913 | 11 | 23 | 1066, 1684 | 0.77, 0.56 | 387 |
| 8 | 196 | 18.0 | 4899, 10027 | 14 | 30 | 1109, 1757 | 0.79, 0.56 | 517 |
| 9 | 223 | 16.4 | 7700, 10027 | 15 | 53 | 1129, 1751 | 0.80, 0.56 | 993 |
| 10 | 216 | 17.5 | 8225, 10027 | 13 | 26 | 1149, 1803 | 0.79, 0.55 | 1437 |
| 11 | 151 | 19.6 | 9241, 10027 | 12 | 27 | 1100, 1754 | 0.79, 0.55 | 1166 |
| 12 | 171 | 20.3 | 9568, 10027 | 11 | 45 | 1133, 1811 | 0.79, 0.55 | 775 |
| 13 | 169 | 21.0 | 9175, 10093 | 10 | 43 | 1076, 1738 | 0.81, 0.57 | 371 |
| 14 | 171 | 23.2 | 9830, 10027 | 10 | 28 | 1058, 1715 | 0.78, 0.55 | 368 |
| 15 | 183 | 20.9 | 3801, 10027 | 12 | 36 | 1073, 1688 | 0.81, 0.57 | 436 |
| 16 | 192 | 21.4 | 7078, 10093 | 11 | 22 | 1021, 1639 | 0.81, 0.56 | 290 |
| 17 | 124 | 23.7 | 2458, 10027 | 11 | 22 | 1096, 1742 | 0.79, 0.56 | 408 |
| 18 | 114 | 21.4 | 2531, 10027 | 11 | 26 | 1120, 1756 | 0.79, 0.55 | 440 |
| 19 | 167 | 20.6 | 4801, 10093 | 10 | 78 | 998, 1681 | 0.84, 0.59 | 258 |
| 20 | 184 | 21.7 | 9437, 10027 | 10 | 23 | 1131, 1751 | 0.82, 0.58 | 437 |
| 21 | 206 | 21.9 | 2294, 10027 | 10 | 30 | 1127, 1726 | 0.78, 0.55 | 538 |
| 22 | 174 | 19.4 | 4129, 10027 | 12 | 27 | 1101, 1724 | 0.83, 0.59 | 1106 |
| 23 | 130 | 17.4 | 7307, 10093 | 13 | 25 | 1151, 1818 | 0.87, 0.62 | 1537 |
| 24 | 100 | 17.7 | 9896, 10027 | 12 | 24 | 1105, 1757 | 0.85, 0.61 | 1223 |
| 25 | 83 | 19.7 | 7864, 10093 | 12 | 23 | 1127, 1811 | 0.81, 0.57 | 894 |
| 26 | 79 | 22.7 | 7143, 10027 | 10 | 21 | 1060, 1687 | 0.82, 0.58 | 440 |
| 27 | 84 | 24.7 | 4637, 9961 | 9 | 20 | 1064, 1718 | 0.85, 0.60 | 267 |
| 28 | 63 | 25.2 | 1139, 2408 | 9 | 18 | 1077, 1747 | 0.85, 0.60 | 433 |
| 29 | 47 | 24.6 | 535, 3785 | 9 | 17 | 1072, 1706 | 0.82, 0.57 | 464 |
| 30 | 72 | 21.7 | 4375, 10027 | 10 | 23 | 1096, 1729 | 0.86, 0.60 | 250 |

What does carry over is the counts. 40.7 million entries took two whole cycles of merges, with 0.79 reads and 605 bytes a write, and at most 1,818 MiB. CPU was 57 to 74 µs a write.
In a profile over half of it was in `io_submit`, where the kernel switched tasks and spun on a lock, so it says more of the busy disk than of the store.
On the quiet machine the old ledger cost 10 to 13 µs more between large merges and 17 during one, at 0.64 reads. At 0.86 that is probably still just above the goal of 15.

## Changes

| change | why | what it gained by itself |
|---|---|---|
| At most 256 reads at the disk | A node that replays or catches up had up to 4,096 there. | Not timed; see the next section. |
| Sixteen streams from a lone source, not eight | Hashing rows is 60% of a snapshot's CPU, about 0.5 µs a row, and eight streams used eight cores. | An idle join of 3.0 to 3.2 GiB took 9.7, 9.0 and 8.7 s, and then 6.5, 6.9 and 6.8: from 330–380 to 480–495 MB/s. |
| Merges begin at 16 MiB/s, and add 8 with each run that waits | A cycle needs about 15 MB/s, so 50 only made bursts. | Less than the noise between runs; not shown. |
| The feeds' index lists exact positions | One bit for 256 entries did nothing for a member in every block. One bit for a bundle of 32 would fit in memory, but would still parse its 31 neighbours and read their credits. | In the test, a member with one entry in 100 is offered exactly its own. It takes about 2 bytes an entry on disk. Not timed. |
| The index reads the credits of 512 entries together | In the long run it read them one by one from the busy disk, and had done under a million entries after 13 minutes. | Not timed. |

A join under load did not raise the others' p99. The worst second had 14, 17 and 13 ms, against 20, 37 and 15 before the node was wiped, when it still took its share of the reads.
Those runs saw only the first 7 s of the snapshot, at 12 MiB/s from one source.

## A restart floods the disk

A killed node was ready after 0.8 to 3.5 s in nine tries, 1.6 in the median. While it replayed and caught up, the *others'* p99 rose to 300–800 ms, and once to 2.2 s. We first suspected that clients
went back to the lagging node, but they all stay with the leader. The probe told: its bare read had a p99 of 18 to 183 ms in just those seconds.

So the store now keeps at most 256 reads at the disk, which is 4 ms of its work. That bound has not been timed.

## After a blackout

All three nodes were stopped for 8 s under the load, three times, before the bound on reads. They then saved 29,000 to 35,000 writes/s, which is 60,000 to 67,000 reads a second, while the probe's median read took 2 ms:
the disk was full. That is 77 to 86% of the least that this kind of disk has given, 78,000; its limit was not measured in these runs. As 25,000 new writes kept coming, the backlog fell by only 4,000 to 10,000 a second. The worst wait was
14 to 17 s, and writes made after the blackout had a median of 2.0 to 2.5 s in most seconds. **So the 2 s are missed where three nodes share such a disk.** With a disk each, the same reads would allow an
estimated 90,000 writes/s.
