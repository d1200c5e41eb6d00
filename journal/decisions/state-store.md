# The state store: what a write to a cold bill costs

Seven nodes share 32 cores, so 400,000 writes/s leaves about 10 µs for all that a node does with a write. The earlier estimate
for Pebble, a get and a set, was 16.

Unless a line says otherwise, figures are from `BenchmarkFollower`: 5 million writes of the registry's mix over 5 million bills with
random numbers, no signature checks, and the whole process's CPU time per write. They are single runs on a Zen 5 machine with a load
average of 30 to 90, so only differences above about 10% mean anything. Rows of one table ran at the same time.

## Reads: a cache that also knows what does not exist

The first version read through Pebble's block cache, and took **37 to 43 µs** a write. 18 of those were `Get`, with a 96% hit rate in the
block cache: it opens an iterator and probes a filter in every overlapping file, and walks the memtable's skip list.

A cache of rows alone would not do, since issues, drawings and references (over a quarter of reads) look for keys that do not exist.
So each 4 KB page of the cache holds its rows and a Bloom filter of the keys that it had to let go. Once a background scan has shown it
every row, a key in neither does not exist. It is outside Go's heap, and grows by doubling. That gave **15.4 µs** (6d64129; before it, 85545a4).

On a quiet Zen 3 machine with 32 threads, seven real nodes over 5 million bills (9e4545a, three runs each, the cache switched off by an edit):

| | cache off | cache on |
|---|---|---|
| 25,000 single writes/s offered: done a second | 13,200–18,700 | 25,000 |
| CPU seconds per million, 7 nodes | 841–1,292 | 481–512 |
| 150,000/s offered in batches of 64, one node killed: done a second | 6,200–17,100 | 133,000–138,000 |

The left column also exposed a fault: a follower read uncached rows one after another, so any state larger than the cache would have
fallen behind. They are now sorted and read by up to 8 goroutines, each through one iterator (62cbc68). With a 64 MB row cache
and 1 million writes that took a write from 35.2 to 28.7 µs, and from 88,000 to 125,000 a second. An uncached write still costs three
times a cached one. Three real nodes with 256 MiB of cache over 5 million bills then held 25,000 writes/s for 30 s, at 74 CPU seconds a node per
million writes and a p99 of 24 ms on the busy machine.

## Writes

| change | µs a write |
|---|---|
| the row cache | 15.4 |
| radix sort before the memtable, overlapped cache reads, 128 KB table writes (9d74a00) | 13.7 |

Then compaction was a third of all:

| Pebble | cached: µs | bytes written | 256 MB of cache: µs | bytes written |
|---|---|---|---|---|
| L0 threshold 8, columnar 4 KB blocks | 14.3 | 733 | 34.2 | 1,702 |
| threshold 32 | 11.8 | 278 | 32.6 | 775 |
| threshold 32, row-wise blocks | 11.1 | 308 | 31.4 | 764 |
| threshold 32, 16 KB blocks | 11.3 | 277 | | |
| threshold 32, row-wise 16 KB blocks (chosen) | | | 30.9 | 812 |
| threshold 64, 2 GB base level | 11.0 | 243 | | |

These flatter a high threshold a little: the runs ended owing 428 MB of compaction at 8, 511 to 686 at 32, and 892 at 64. We had expected
more files to hurt the uncached case. At full speed they did not, since fewer compactions also spare the block cache.

Fetching rows sixteen at a time and finding index changes without allocating took 10.8 to **10.3 µs** (9e4545a). The same benchmark with
3 million writes on the quiet Zen 3 machine: 12.6 µs, 287,000 writes/s on 6 threads.

What did not help, each tried by editing constants:

| | µs a write |
|---|---|
| 4 MB of changes to a store write (kept) | 9.7 |
| 1 MB | 10.3 |
| 40 MB, as one sorted batch that bypasses the memtable | 10.4 |

We had expected the last to save the skip list's 1.2 µs. It saved nothing.

What is left, per write: compaction and flushes 2.7 µs, moving rows to the memtable and cache 2.6, the digest 1.8, prefetch 1.2, apply 0.9.
Index rows are about half of the keys that Pebble handles. 400,000 writes/s on 32 shared cores would need a store that is not an LSM tree, or no index.

## Restart and memory

With a flush every 100,000 entries, a node killed at 150,000 writes/s replayed 82,000 to 188,000 entries in 2.1 to 5.3 s on the Zen 3 machine.
We had assumed 2 µs an entry, and forgotten that the cache is empty then. Flushes now come every 40,000 entries, but at most twice a second
up to 150,000. Killed three times at 25,000 writes/s over 5 million bills (3 nodes, the busy machine), a node replayed 8,000 to 37,000 entries in 0.4 to 0.9 s.
Above about 80,000 writes/s the 2 s bound can still be missed. Each node varies its interval, so that they do not all flush at once; we did not
measure that gain.

With 1 GiB of cache the largest node reached 1.8 to 1.9 GB at 25,000 writes/s and 2.2 GB in overload. The default is now 880 MiB, and the 3-node run above peaked at 1,646 MiB.

## Snapshots

Index rows are not in a snapshot, so the joiner rebuilds them. At first each range sorted its own, and Pebble merged the files: 3.8 s of CPU for
456 MB, and 1.5 s of waiting after the last byte had arrived. But an index key is a list's name and then a row's key, and rows
arrive in order. So each list's pieces need only be joined, in parallel, with no sort (1456b69). Export, hashing, import and index together now run at
395 MB/s on the Zen 3 machine (`BenchmarkSnapshot`, one run, no network).

A source hashes nothing unless asked. The joiner's range sums must add up to the root entry's digest, and per-range digests are needed only to find out who lied.
