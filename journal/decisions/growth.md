# What grows with age

A study of a ledger of 300 million entries found six costs that grow with a ledger's age. Ten years are 20 billion entries: 77,000 packs, and about 16,000 tables on a node that has joined.
The figures below are from benchmarks with those counts, on three cores of a shared machine. The files in them are tiny, since only their number matters.

## Open tables

Each table kept two descriptors. The store now keeps up to 1,024 tables open, and closes one that has lain unused for a turn of a clock hand. A read of an open table costs two atomic additions more.

| option | why not |
|---|---|
| Give a joiner larger tables. | It gains a factor of four at most, and the count still grows. |
| Raise the limit. | The count has no bound, and callers compete for the same descriptors. |
| Close a table that is being read, when its reader is done. | Each batch of look-ups could then hold 256 more files. Instead a batch ends early when every open table has a reader, and only its first read may pass the limit. |

| `BenchmarkOldRows`, µs for a row, past the page cache | before | after |
|---|---|---|
| 1,000 tables, in turns | 13.2, 12.4, 13.2 | 10.7, 10.4, 12.5 |
| the same, earlier and not in turns, on a busier machine | 16.7, 16.7, 18.3 | 21.5, 20.4, 18.2 |
| 16,384 tables, at that time | It cannot open them under a limit of 20,000. | 47, 46, 50 |

So a read of a closed table costs about 28 µs more. Opening only the descriptor that the read needs might halve that, and has not been tried.

A view could outlive its store and the store's folder, since its files were open. It now returns `ErrClosed` if it must open one that has gone. That must not count as damage, since the folder may hold a new store by then.

## The scrub of the state

We weighed a stored cursor against a random start. A cursor covers every table in a known time, but it is one more file to write, and tables come and go under it.
The scrub of the history already begins at random. If each start covers a share *p* of a pass, a table goes unread for *n* starts with a chance of (1−*p*)^*n*. The pace now keeps a pass under three days, so most starts cover all of it.

## A hole that nobody can fill

| a pass over a hole of | before | after |
|---|---|---|
| 2 billion entries | 206 ms | 0.7 ms |
| 20 billion | 1,841 ms | 1.5 ms |

A pass comes every 2 s. Asking all sources first, and cutting only what they offer, would have been simpler. But one dial that hangs would then hold up every pass.
A node with a bucket still asks its plan about each missing segment, which is an eighth as many as the chunks.

## A start with ten years' packs

A start read a page of each pack. The study proposed to do that in the background. But until then a node would count as a copy of packs that it had not looked at, and a pack of another history would pass for a damaged one, which may be removed.
Instead the node notes a fingerprint of each old pack that has fitted its tree: the name, the ledger's root there, and the file's size, time, mode and owner. A start reads the newest 256 packs, and any whose fingerprint differs.
The fingerprints lie at fixed places in one file, so nothing is rewritten as the ledger grows.

| `BenchmarkOpenWithManyPacks`, 77,000 packs, in the page cache | seconds |
|---|---|
| before | 5.8, 5.4, 5.5 |
| with fingerprints, names parsed without `Sscanf`, and the segments' roots proved in one sweep | 1.04 |
| and with the folder listed once, not three times | 0.70, 0.59 |

By the first profile, reading the packs was 2.5 s of the 5.8, opening each to test its permission 0.7, parsing names 0.9 and proving the roots 0.6. What is left is mostly the kernel's listing and one `stat` for each pack.
We did not time a cold start, or a whole node. The first start after an upgrade still reads every pack, and the fingerprints of ten years then take 150 s to note. The store's own start still reads every table's separators.

## A flush with ten years' tables

Each flush sorted every table's first key into one atlas, counted a user of every table, and encoded every table. Now the archive has an atlas of its own, which stays until a merge changes it, and a run keeps its sums, its count of users and its encoded bytes.

| `BenchmarkFlushOfOneRow`, ms, in turns | before | after |
|---|---|---|
| 1,500 tables | 2.5, 6.0, 8.1 | 2.5, 3.6, 4.1 |
| 16,384 tables | 14.0, 11.3, 13.2 | 3.3, 3.5, 5.2 |

The manifest is still written whole, which is about 1 MB a second in year ten. A manifest in two files would end that, but 0.5.0 could not read it, and pins and imports would need a second kind of file to clean up. A step of a merge into the archive still makes its atlas anew.
`ledger/roots` is also still written whole for each new pack, which is 2.8 MB by then.

## An audit that slows

The study guessed that the cache of rows overflows. We tested that at a tenth of its scale, on 30 million entries, with one run each.

| cache, and size past which the store bypasses the page cache | entries a second in the first fifth | in the last | ratio |
|---|---|---|---|
| 100 MiB | 318,000 | 133,000 | 0.42 |
| 1,000 MiB, which holds every live row | 385,000 | 289,000 | 0.75 |

So an audit now takes 6 bytes of cache for each entry, up to half of the machine's memory, and never less than before. A fixed share of the machine would have spread a small ledger's rows over gigabytes.
The ratio still misses 0.8: the first fifth has few merges, and a state that fits the processor's caches. [On a billion entries](../measurements/a-billion-entries.md#the-audit) the cache held, and a merge became the limit.

## A snapshot at the peak

The study's joiner took 25 MB/s, and put that beside its shared cores. The cause was simpler: it had two sources, and each gives 12 MiB/s at the peak by design. A joiner in a region has only three or four near sources.
A fixed higher pace would hurt a source that is short of time. So rows now count by the time that they took to read: a source may spend a 32nd of its processors on them, and sends between one and four times the old pace.

Three voters and 25,000 batched writes a second shared two cores, and the joiner had a third. The state was 400 MB. The runs alternated.

| | before | after |
|---|---|---|
| MB/s | 27, 28, 28, 28 | 67, 72, 63; and 81 with no upper bound |
| p99 of the median second meanwhile, ms | 30, 25, 77, 66 | 38, 61, 99; and 22 |

The machine was too noisy to show what this costs the p99, which was 31 to 86 ms before the joins began. That needs a quiet one. History keeps the old pace, since its receiver is a voter by then.

## The generator

The traffic's model and the ledger's sync now have goroutines of their own, and the cache grows as an audit's does. The model is asked in the same order as before, so a seed still fixes the ledger.
Four million entries took 16.7, 16.0 and 15.6 s before, and 15.0, 15.1 and 14.8 s after, since three cores are the limit either way. The main goroutine's share of the work fell from 28% to 21%, which should allow about 450,000 entries a second on five cores or more.
