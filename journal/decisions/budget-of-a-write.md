# The budget of a write

This follows [sketches](sketches.md) and [the cost of a row](cost-of-a-row.md). No entry, row, digest or file has changed its format.

## The problem

Twelve voters on one machine took about 200,000 writes/s in batches of 64, and the targets were 235,000 and 390,000. That rate is set by what a write costs every node.
For 390,000 a node may spend 6 µs of a Zen 3 thread, and it spent about 12.

## The budget

We sampled real nodes with `perf` at about 180,000 writes/s, and sorted the stacks into parts. Figures are µs of a follower's CPU for a write, each from one run on a new ledger.
The Zen 5 machine was shared, had six voters, and was less busy in the later run. The Zen 3 machine had twelve voters, and a busier host in the earlier run. So the table of single changes is the better measure of what was gained.

| part | Zen 5: before | after | Zen 3: before | after | our floor for Zen 5, and what sets it |
|---|---|---|---|---|---|
| signatures | 0.22 | 0.24 | 0.22 | 0.23 | 0.11: one check for 64 writes |
| the ledger's tree and the request's | 0.66 | 0.48 | 0.81 | 0.63 | 0.33: seven blocks of SHA-256 |
| parsing and rules | 1.06 | 0.89 | 1.70 | 1.60 | 0.5: the same code with warm caches |
| placing, in order | 0.29 | 0.22 | 0.42 | 0.44 | 0.1: eleven cache lines from another core |
| digest | 0.95 | 0.68 | 1.64 | 1.39 | 0.4: BLAKE3 for 2.1 rows |
| fetching rows | 0.77 | 0.64 | 1.01 | 0.91 | 0.25: seven cache lines from memory |
| rows into the memtable and the cache | 1.07 | 0.69 | 1.49 | 1.09 | 0.25: two copies and a sort |
| flushes and merges | 0.94 | 0.65 | 1.75 | 1.63 | 0.3: two passes, and the kernel's copies |
| feeds' index | 0.02 | 0.02 | 0.04 | 0.04 | |
| packs | 0.58 | 0.49 | 0.96 | 0.86 | 0.2: Snappy, SHA-256 and one write |
| allocation, collector, page faults | 0.60 | 0.33 | 1.26 | 0.81 | 0.1: the entry and its two hashes stay in memory |
| log, rounds, links, scheduler, the rest | 1.5 | 1.8 | 1.4 | 1.4 | by the round, so it falls as the load grows |
| **all** | **8.7** | **7.1** | **12.7** | **11.0** | about 3.5 |

No one part was over a seventh of the whole. On Zen 3, 0.76 µs of the flushes, merges and packs is the kernel's copy into new pages of its cache. On Zen 5 that copy took from under 0.15 to 0.45 µs from run to run.
We infer that the host of a virtual machine has to find memory for those pages.

## Each change by itself

The followers of one network ran different builds at once, on Zen 5. Where two changes came in one run, each is judged by its own part. Nodes of one build differ by up to 0.1 µs in a part.

| change | part | before | after |
|---|---|---|---|
| A tree of losers merges the runs | merges | 0.31 | 0.24 |
| Index rows are made at the flush, and the memtable is not copied into order | memtable, lists and flushes | 1.39 | 1.02 |
| The memtable's memory is used again, and netted changes hold no pointers | collector and page faults | 0.40 | 0.22 |
| A look-up fetches its slots of the memtable together | fetching | 0.82 | 0.76 |
| Eight rows go through each step of the digest together | digest | 0.99 | 0.85 |
| A node pads its short SHA-256 inputs itself | trees | 0.73 | 0.53 |
| A pack's writer keeps only the tree's edge | packs | 0.75 | 0.67 |
| The window's bundles are allocated fifteen at a time | allocation | 0.26 | 0.24, within the noise |
| A helper that is at work counts against starting another | scheduler | 0.55 | no gain that we could see |

Four small changes were seen only from one run to the next: a request's repeated header is parsed once (parsing 0.21 to 0.13), a follower's shares of the digest are of 128 writes,
the roster guesses a member's place before it asks its map, and a single entry is weighed without parsing it.

**Index rows** were over half of all changes, and each was copied twice, sorted and merged. But an index row's key is a list's name and then a row's key, so a list is in the order of its rows.
A change now carries a *posting* for each list that it joins or leaves, and a flush deals the sorted keys out to the lists. A row joins and leaves a list by turns, so postings cancel exactly, with no look at the filters.
We had [refused this](cost-of-a-row.md#not-kept) because the first list after a pause would wait. It need not: each write to the store leaves an array of offsets for each list, at four bytes a posting.

**The digest's** first block of each row was bound by the latency of one chain of vector instructions. Taking eight rows through the library's `CompressSlice` gained nothing (289 against 296 ns a row).
Calling its `Compress` for one row after another gave 234.

**Our own padding** had been [refused too](sketches.md#not-kept), because the verifier would rest on the layout of a saved hash. Now only nodes and audits do, in package `treehash`, which checks itself when it is first used.

### Three limits that only show near the top rate

We ran three voters of 8 threads each on 16 cores, at 520,000 to 600,000 writes/s offered. Each figure is from one run.

- **The feeds' index fell off its fast path.** It looked every 1 to 3 s, and the state remembers the members of a million entries. Two of three nodes fell behind, and then read every entry back, for 0.3 to 0.6 µs. It now looks again once a segment has come, and takes 0.02.
- **The ordered goroutine was held twice as long as it ran.** In a trace of 2 s it waited 314 ms around the shares of the tree and the digest. Go had queued it behind the worker that finished the last share, or it had slept on a mutex.
  That worker now yields, and shares wait in a channel. The wait fell to 67 ms, and the run went from 503,000 writes/s at a p99 of 340 ms to 519,000 at 99.
- **An audit** is bound by its ordered goroutine. Four million entries on 16 cores took 5.8 and 5.9 s before all this, and 4.0 to 4.3 with the changes in the table. With each unit's subtrees hashed ahead they took 3.3 and 3.9 s, which is 1.0 to 1.2 million a second.

## All together

Twelve voters on 32 Zen 3 threads were offered 250,000 writes/s in batches of 64, for 8 s. In one pair of runs, 9fb2bc5 saved 215,000 a second at a p99 of 2,855 ms, and its nodes took 119 µs a write.
With the changes in the table they saved 248,000 at 212 ms, and took 100 µs. That build also had other work on elections and rules.
A later set of five runs, with one of 60 s, is void: its host withheld over half of the threads' time, and neither build passed 76,000. We repeated it, in this order. d6d48f77 has all of this page's changes, and others.

| build | offered | saved a second | p50 and p99, ms | nodes' µs a write | writes left unknown | seconds waited for the host |
|---|---|---|---|---|---|---|
| 9fb2bc5 | 300,000 for 6 s | 171,000 | 2,080; 6,558 | 139 | 79,040 | 15 |
| d6d48f77 | the same | 236,000 | 253; 3,348 | 101 | 0 | 11 |
| 9fb2bc5 | the same | 201,000 | 643; 6,287 | 118 | 0 | 7 |
| d6d48f77 | the same | 258,000 | 138; 1,702 | 96 | 0 | 0.3 |
| d6d48f77 | 235,000 for 60 s | 225,000 | 98; 5,890 | 113 | 121,094 | 1 |

**So 235,000 writes/s are reached for seconds, and are not held for a minute.** No answer was wrong, and the largest node took 1 GB. We did not profile the long run. Its store passes 1 GiB and its older tiers are merged, which the short profiles above miss.

On 11 million cold bills with a cache of 100 MB, the state alone took 13.8 and 12.6 µs a write before, and 11.9 and 11.3 after, in alternating runs of `BenchmarkFollower`. Its rate is the disk's, and a third of that time is the kernel's reads.
That includes one change for old ledgers: a search of the fences now bisects 16 bytes, since the first eight were the same for all bills.

## Not kept

Rows are still the largest part: 2.0 of 7.1 µs, from fetching to merging.

| attempt | result |
|---|---|
| Another design for the row cache: a ring that is written in order, with one line of index for a key | A prototype that never cleans its ring took the cache and fetching from 0.89 to 0.64 µs, and page faults from 0.05 to 0.09. A whole follower went from 6.85 to 6.7, which is within the noise. Without cleaning, we estimate that 6 million live bills would miss four times in ten, where they now nearly fit. Cleaning would cost much of the gain. |
| No index rows in young runs; a list checks each candidate against its row | Not built. It would save most of what index rows still cost in flushes and merges. But a list whose rows come and go would need up to 25 look-ups for each result. |
| A file of unsorted changes in place of tiers 0 and 1 | Not built. We estimate 0.5 µs, for 260 MB more and 0.3 s more at each restart. |
| Tables leave the page cache as they are written, and merges read past it | Flushes and merges went from 0.67 to 0.71 µs, in a run where new pages were cheap. Each list on a small ledger would also read the disk once for each new run. |
| The row cache fetches three lines ahead and not five, and the log of versions has a quarter of its index | Fetching and the cache went from 0.99 to 1.19 µs, and placing from 0.30 to 0.26. |
| Huge pages under the row cache, once more | Fetching and the cache went from 0.94 to 0.86 µs, and page faults from 0.05 to 0.14. |
| Flushes every 1.4 s in a rush, in the same run | Merges went from 0.26 to 0.13 µs, since 180,000 writes/s then skip tier 0. Higher rates do so anyway. With both changes a node took 130 MB more. |
| The rules trust the names in a stored bill | 0.89 against 0.89 µs. |
| A digest of 512 bytes | Not built. The library only gives 1,024 at a time, and [the margin would be gone](a-cheaper-digest.md). |

**The leader's serial time has hardly moved,** and stays at 1.8 µs in a batch with twelve voters. At 180,000 writes/s on Zen 5 it is judging 0.63, the tree and the digest that no helper took 0.32, sending 0.36, and signing, certificates and the rest of a round 0.57.
The last three shrink as rounds grow: three voters at 400,000 writes/s took 1.2 µs in all. To reach 0.8, judging and consensus would have to be two stages, with a root entry that gets its hashes after later writes have their positions. We did not build that.
