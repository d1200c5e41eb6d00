# The cost of a row

## The problem

Two thirds of what a batched write cost on every node went on its rows: the digest, the store, the row cache and the feeds' index. That set the top rate of 12 voters
on one machine. **We aimed for 2 µs, and reached 4 to 5, which is half of what it was.**

| µs of a follower's CPU for a write | Zen 5, before | after | without AVX-512, before | after |
|---|---|---|---|---|
| [digest](a-cheaper-digest.md) | 2.64 | 1.05 | 3.10 | 1.69 |
| taking rows into the memtable and the cache, with their index rows | 2.0 | 1.31 | 2.38 | 1.22 |
| flushes | 0.71 | 0.64 | 0.78 | 0.61 |
| merges | 0.67 | 0.33 | 0.93 | 0.45 |
| reading rows | 0.64 | 0.59 | 0.91 | 0.68 |
| feeds' index | 0.98 | 0.14 | 1.69 | 0.19 |
| collector, for all garbage | 0.63 | 0.17 | 0.85 | 0.15 |
| **all of those** | **8.3** | **4.2** | **10.6** | **5.0** |

The first pair is single runs on a shared machine, at 80,000 and 150,000 writes/s. The second is the medians of three alternating runs of 94a6d5c and f6e4b77 on a quiet machine
of 32 threads, with 12 voters at 120,000 writes/s. All had 64 writes to a signature. The commits differ by other work too, which also made less garbage.
The ledgers were fresh and the profiles took 9 s, so they miss the merges of the older tiers.

## Each change alone

As [before](cost-of-a-write.md), the followers of one network ran different builds at once, and their profiles were sorted by stack. Each line is one run at 90,000 to 150,000 writes/s,
with one to six nodes for each build. Builds that are the same in a part differ by up to 0.1 µs in it.

| change | part | before | after |
|---|---|---|---|
| One scan reads a segment's bystanders, and each entry is parsed once | feeds | 1.32 | 0.75 |
| A busy credit is read once for a segment | feeds | 0.78 | 0.69 |
| The rules note each write's members | feeds | 0.99 | 0.02, and about 0.12 in the rules |
| Cached rows change in place, and spent rows are not cached | cache | 1.01 | 0.28 |
| The sort carries eight bytes of each key along | memtable | 1.15 | 0.93 |
| Deleted index rows stay out of the filters | flushes and merges | 1.39 | 1.20 |
| In a rush, flushes come every 0.75 s | flushes, merges and reads | 1.87 | 1.75, at a rate too low to skip tier 0 |
| Merges compare one word of each key | flushes and merges | 1.40 | 1.36, which is within the noise |
| Young runs have Bloom filters | flushes and merges | 1.47 | 1.12 |
| A deletion's filters are fetched together | those probes | 0.18 | 0.09 |
| Lists are worked out from the start of a row | memtable | | not measured alone |

**The feeds' index** read each entry back from the archive, decompressed it and parsed it, seconds after the rules had had the same names in hand. A sketch now carries a bit for each
member, and the state keeps the last million of those sets. The old way must stay, for history that this node has not applied, for entries from before version 3, and for a segment that names
a stranger or a member past the 63rd. The tests of the rules compare the two ways for each write that they save.

**The cache** moved half a page for each write, to keep its rows in order of age. [An earlier attempt](cost-of-a-write.md#not-kept) only put that move off, and gained nothing. Now a row has 12 bytes
to grow into, which costs a tenth of the cache's rows. With 8 million bills and a cache of 100 MB, a write needs 0.74 reads where it needed 0.73.

**Larger flushes** were refused before, because a crash at the peak would replay more. A limit in time leaves the peak as it was, and applies only in a drain. With 8 million bills at
full speed, where flushes do skip tier 0, the store wrote 197 to 236 bytes for a write in place of 324.

**Bloom filters** had [failed before](store-of-runs.md#wrong-guesses), on the cost of a probe. Since then a batch fetches its filters' lines ahead, and this one tests four bits with one branch.
Reads took the same time with either kind. The gain is all in building them.

## Not kept

| attempt | result |
|---|---|
| Another design: the log of versions stands in for the memtable, and the store takes one large batch for each flush | Memtable, cache, flushes, merges and reads went from 2.82 to 2.37, and the collector from 0.10 to 0.22. A node took 90 MB more, and every list would have to pass over about 100,000 versions. |
| Batches of 1 MB for the store, so that they fit in the processor's cache | 2.82 to 3.16. There are more lists to merge. |
| Huge pages under a densely packed row cache | Cache and reads 0.93 to 0.90, for 50 MB more. |
| A digest that trails | [No gain.](a-cheaper-digest.md#fewer-rows-a-digest-that-trails) |
| Index rows made only at a flush | Not built. We estimate 0.45 µs, but the first list after a pause would wait about 3 ms for them. |

## What it costs elsewhere

| | before | after |
|---|---|---|
| the state alone on 8 million cold bills, CPU for a write, with other work on `apply` | 14.4 µs | 9.6 to 10.2 µs |
| a member's list of 100 rows under 25,000 writes/s, median of each of three runs | 1.1 to 1.4 ms | 0.55 to 0.63 ms |
| a scan of 100 bills under the same load, two runs; it was a tenth slower until it reused its memory | 0.34 and 0.30 ms | 0.30 and 0.27 ms |
| a node's memory at 90,000 to 150,000 writes/s on a fresh ledger | 530 to 540 MB | 510 to 560 MB |

Three real nodes with 10 million cold bills, on the quiet machine, in three alternating runs of 94a6d5c and 55c56cf with 64 writes to a signature:

| | before | after |
|---|---|---|
| 25,000/s for 8 s: p99, ms | 18.0, 14.7, 14.4 | 13.8, 17.2, 13.0 |
| 60,000/s for 5 s: p99, ms | 36, 450, 61 | 116, 29, 49 |
| the same: the nodes' CPU for a write, µs | 90, 89, 93 | 80, 67, 58 |
| a node's most memory, MB | 618 to 628 | 623 to 646 |
| replay after a kill at the end, s | 0.09, 0.16, 0.26 | 0.36, 0.25, 0.09 |

A cold entry replays in 6 to 9 µs. So a node that is killed in a rush at the top rate, and has lost its page cache too, could need 2 s for 260,000 entries. We did not run that case.

The trailer's ticks and the indexing of feeds now come at random moments, since traces showed all nodes busy with them at once in the slowest commits. That was not measured alone.

## What is left

No function of the store has more than 0.3 µs now. By our estimate a write changes about 2.4 rows with its index rows. Each is copied, sorted, hashed and filtered once for each tier, at about 150 ns a pass,
and most of that time is waiting for memory that 12 nodes share. The digest is bound by BLAKE3's output, and only a smaller sum would shorten it. To reach 2 µs, a write would have to change fewer rows.
