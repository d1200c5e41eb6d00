# Less for each write

**The problem.** In batches of 64 a follower spent about 7 µs on a write, against a roofline of 2.7. The aim was half of that. **We saved 7%, and 12% for sealed writes.**
On an old ledger in a rush the store costs far more than on a young one, and three changes go at that.

## Method

`BenchmarkFollower` in `internal/node` replays a leader's recorded appends through all that a follower does but the network and consensus, on a real disk. Each root entry checks the tree and the digest.
Its profile agrees with that of a follower among twelve machines at 450,000 writes a second, stage by stage. With `-sealed` the writes have the ids, tokens, labels and envelopes of sealed ones, filled with noise.

```sh
go test ./internal/node -run '^$' -bench Follower -benchtime 1x -writes 20000000 -appends /tmp/appends [-sealed]
```

Our virtual machines (Zen 5) have no cycle counters, so `perf` sampled time, which we sorted by stack. One build varies by 10% from run to run, which is more than any one change gains.

Three alternating runs on a quiet machine, with 8 cores each, in µs a write:

| | before | after |
|---|---|---|
| clear, 20 million entries | 7.13, 7.33, 7.33 | 6.79, 7.04, 6.58 |
| the last 5 million of those | 7.01, 7.55, 7.10 | 7.39, 7.58, 6.46 |
| sealed, 8 million | 8.36, 8.89, 8.99 | 7.66, 8.03, 7.82 |
| the ordered goroutine, clear; sealed | 0.86, 0.90, 0.89; 1.06, 1.16, 1.16 | 0.83, 0.85, 0.80; 0.98, 1.04, 1.02 |

"After" still had the early telling of the cache, which is under "What failed".

## Each change on a young ledger

Thirteen builds, each with one more change, ran side by side on the quiet machine, with 2 cores each and 6 million entries in memory. Figures are ns a write, and medians of three. **They resolve about 5% of a stage.**

| change | stage | before | after |
|---|---|---|---|
| The rules do not check the names in the node's own rows again, and other texts are checked eight bytes at a time | rules | 1,570 | 1,440 |
| Each layer of the memtable lies in key order | flush; memtable | 420; 220 | 330; 230 |
| Sixteen hashes go through SHA-256 block by block, side by side | SHA-256 and BLAKE3; parsing | 1,110; 270 | 1,040; 340 |
| Fewer copies of structs, and the clocks' doubt is worked out only if a rule asked about time | placing | 417 | 417, and 372 in the next build |
| The row cache's page heads lie together, and a miss takes no lock | cache | 570 | 600 |
| A row's first bytes say that its lists stay the same | the store's batch | 370 | 360 |
| The sort takes 16 bytes of a key as it is added | memtable | 233 | 238 |
| The digest builds a row where it hashes it | digest | 517 | 524 |

So only the first two are clear gains there. Three more were measured on a busy machine, where memory is slower:

- Scaled to the time of the hashes, the cache took 870 ns before and 760 after, and 880 and 860 in a later pair. Its new layout stays, on that weak evidence. A first form took 1,200: **Go checks a pointer to an array for nil by reading its first byte,** which is a miss.
- Alone, the hashes of 64 entries and their tree take 13.5 to 15.3 µs against 15.8 to 16.4.
- Checking a sealed number took 190 ns a write, with a branch for letters and one for digits. It now has none. Neither that nor a short cut for repeated headers in packs (a stage of 110 ns) was timed by itself.

## An old ledger

We sampled `generate` at 980 million entries. Merges took 1.5 times as long as the rules, and look-ups in the store 1.35 times, where at 20 million entries they take a third and a fifth. There were 38 young runs, and a base of 6.8 GB was rewritten for each 2.3 GB of changes.

| change | benchmark in `internal/node/store` | before | after |
|---|---|---|---|
| Filters are fetched for about 192 places at a time, and not for 10,000 | `LoadInARush`, ns for an absent key | 1,281, 1,744, 1,390 | 1,197, 1,437, 1,148 |
| Searches of separators are tried out side by side | `FindBlocks`, ns for a read | 932, 659, 926 | 433, 445, 452 |
| In a rush a large base waits for 16 runs, and a merge into it takes all that there are | `Rush`, bytes written; runs. One run | 368; 26.9 | 310; 24.5 |
| A late merge speeds up with the square of its delay | the same | 310; 24.5 | 305; 20.3 |

None of these was timed on a real ledger of that size, and nobody has measured what the quicker merges do to the p99.

## What failed

| attempt | result |
|---|---|
| Tell the cache of a row while the processor has it, ahead of the store, and fetch just the lines that it needs | 50 ns less on the busy machine, and 50 to 110 more on the quiet one. Committed, and reverted. |
| The same on a goroutine of its own ([patch](less-for-each-write.patch), on top of that) | The store's goroutine had 850 ns in place of 1,430 for sealed writes, for 100 more in all. But the state alone did 517, 489 and 537 thousand a second against 490, 510 and 519. |
| Sketch the writes of one op together | No gain. Committed, and reverted. |
| A profile-guided build | 7,807, 6,453 and 7,150 ns against 7,515, 6,184 and 7,329, for six more minutes of processor time in a fresh build. |
| Huge pages for the heap and the cache, all touched beforehand | The stages that wait for memory gained at most 150 ns. |
| Probe three bits of each Bloom filter with no fetching ahead | 1,689 to 2,187 ns against 1,148 to 1,437. |
| Set up all BLAKE3's nodes first | 258 to 282 ns a row against 256 to 282. |

**Wrong guesses.** We took the rules to be bound by branches or by memory. But the same write, judged 32 times in a row, still takes 830 ns each time, of about 1,300. They are bound by their instructions, at 1.9 ns for a bare call.
We also suspected the switch to direct reads at 1 GiB, which comes after about a minute at 330,000 a second. With it at half that size, and 400,000 a second, preparing an append took 1.1 to 1.4 ms on both sides of it. **The median that rose within a minute on twelve machines is not explained.**

## What stands in the way

After the changes, at 20 million entries on the busy machine, in µs of 7.4:

| rules | SHA-256 and BLAKE3 | around those | row cache | other fetching | batch and memtable | flush | merges | log, packs | placing | signatures | the rest |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1.14 | 0.89 | 0.79 | 0.81 | 0.46 | 0.61 | 0.49 | 0.36 | 0.69 | 0.38 | 0.18 | 0.6 |

Outside the hashes, copying, system calls and the cache's waits for memory, no function has over 0.13. A line of memory costs 20 to 30 ns even in a batch, and the cache needs about 13 for a write. Half would need fewer rows or hashes for a write, which is a new format.

These were not built. By the profile, each would save 1 to 3%:

- Write each full pack once in a rush. The log would have to keep a whole segment, which is 45 MB of sealed writes.
- Write the tables of a large store past the page cache. That is a fifth of its merges, but each write would wait for the disk.
- Read the row cache with no lock.
- Let an index row's leaving and joining cancel in merges, so that index rows need no filters. A wrong posting would then give a wrong list.
