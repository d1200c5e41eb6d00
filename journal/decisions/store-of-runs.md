# A store of sorted runs, in place of Pebble

## The problem

At 2 billion entries the state has about 720 million rows. With updates spread evenly nearly every write misses every cache, and needs 0.86 reads
of the disk. On Pebble, at 75 million entries, three nodes saved half of 20,000 writes/s, with a p99 of 10 s. The row cache, the warm-up and the frozen
files of [state-store.md](state-store.md) had all been ways to avoid Pebble's reads, and past a few million bills there is no avoiding them.

## Five designs

All five are in commit 53210cd, under `journal/store-prototype`, with a driver that knows every right answer. `-design node` runs the real store under it.

150 million rows and 30 million live bills, aged by 24 to 78 million writes; six cores and a noisy shared disk. Updates are even [or skewed], at 25,000/s. CPU
includes the driver's 5 µs. `runs` ran 11 minutes, a whole cycle of merges; the others ran 10 to 30 s at a time, which misses large merges (`runs` then takes 16 to 20 µs).

| | disk alone | Pebble as it was | Pebble tuned | and split | `rowlog` | **`runs`** |
|---|---|---|---|---|---|---|
| reads a write | 0.85 | 1.23 | 0.92 [0.58] | 0.93 [0.58] | 0.87 [0.49] | 0.91 [0.58] |
| bytes written | | 1,120 | 1,870 | 1,790 | 445 | 620 |
| CPU µs | 11–13 | 119 | 81–109 | 108 | 15–17 | 23 |
| fetch p99, ms | 0.5–0.9 | behind | 18–30 | 33 | 1.1–4.4 | 1.8 |
| most writes/s | 133k | 18k | 32–49k | 34k | 72–87k | 73–100k |
| resident MB | | 510 | 590 | 580 | 500 | 340 |
| with the filters of 750 million rows | | | | | 1,260 | 1,310 |
| reopen, s | | 3–10 | 0.4–3 | 0.8–2.7 | 0.8–1.9 | 0.3–2.1 |
| scan, MB/s | | | 500 | | 170 | 1,520 |

"Split" keeps final rows in a key range of their own. `rowlog` is a log of live rows with a hash index. It is slightly cheaper, but needs `runs` beside it for
final rows, 47 more bits for each live key, and a sort to serve a range. So we built `runs`. Two more findings of the prototype went in as they were:
32 goroutines take 41 µs a write where asynchronous I/O takes 20, and pacing merges takes the fetch's p99 from 5.1 to 1.5 ms.

## What the real store does differently

Unless a line says otherwise, these were measured on a shared machine with a load average of 40 to 130. Counts are exact, CPU times are inflated, and waits mean little.

| change | why | what it gained by itself |
|---|---|---|
| Merges commit a table at a time, and their inputs are clipped | A merge of the base takes over a minute, and of the bottom hours. The first idea was a list of pending outputs in the manifest. Clipping needs no such state, and frees the inputs as it goes. | A restart loses one table's work. Not timed. |
| Changes in memory are sorted lists that merge as they come | Lists must see unflushed rows. Sorting at the first scan would stall that scan, and a skip list makes views and flushes dearer. | A view is two slices. Sorting costs 1.3 µs a write, which the flush no longer pays. |
| Filters of 16 bits in young runs | A dozen young runs are probed by every look-up. | 0.86 reads a write, which is the floor, against the prototype's 0.91. |
| Eight bytes of each group of fences in one array | The bisection missed the cache twice a step. | Finding a page took 2.9 µs a write, and then 1.0 (profiles of two different runs). |
| Index rows are in the filters too | See below. | A list of 100 rows on a young ledger: 9 to 24 ms, then 0.5 to 0.7. It costs 40 MB for 30 million live bills, and 50 MB more in young runs. |
| The page cache serves a store of up to 1 GiB | A direct read takes 100 µs or more, and a list needs one in each run. `preadv2` with `RWF_NOWAIT` answers from the cache, and starts the reads that miss. | See "A fresh ledger". |
| SipHash with a secret, not xxHash | Members choose keys, and we did not want to rest on xxHash's seed. | It costs 0.1 µs a write. |

### Wrong guesses

- **"Index rows need no filter, since nothing looks them up."** The prototype said so, and the first version did so. But then nothing can tell whether a deletion still hides
  anything, so it lives until the next merge into the base, 17 million writes later. With 2,000 live bills and 6 million writes, a list passed over hundreds of thousands of
  deletions, and was six times slower than Pebble's. We found it only because we timed lists on a *small* ledger. Merging into a small base early would have filled the archive with tiny runs,
  and letting a caller promise that a row is new would have turned its mistakes into wrong answers. With filters, a deletion is dropped as soon as none admits its key.
- **"A blocked Bloom filter, with one cache miss, will beat a fuse filter with three."** The young runs' filters took 1.7 µs a write to probe and 1.1 to build, so we swapped them
  (commit ecf4380, since undone). On a quiet machine, in three alternating runs at full speed, a write took 13.6, 14.3 and 15.1 µs before, and 16.8, 15.5 and 13.9 after. Alone, a probe took 150 to 210 ns,
  or 125 when unrolled, against the fuse filter's 110 to 120. Probably the processor overlaps the misses of a batch anyway, and overlaps fewer when each probe has more instructions. We should have timed the probe first.
- **"Huge pages will make the filters quick."** A probe of 900 MB of filters fell from 170–210 ns to 100–110, but filling them took 3 s instead of 0.5, which a restart cannot afford.
- **"Page faults make a start slow."** With and without `MAP_POPULATE` it took 1.2 to 1.7 s. Sixteen `dd`s took 1.5 s for the same gigabyte: it is the disk.
  Starting without the archive's filters would cost three more reads for each write that is replayed, which is no less. Mapping the files would survive a kill in the page cache, but
  a page that is evicted and read again would pass no checksum, and a wrong filter says "no such row". We built neither.

## An old ledger

120 million rows with 30 million live bills, whose archive is opened eight times for the filters of 720 million keys. 25,000 writes/s for 11 minutes, a whole cycle with its merge into the base,
and every answer checked. This run had the Bloom filters. Three earlier minutes with the fuse filters gave 0.858 reads and 25 to 26 µs. The load average was 90 to 230, and others used the disk.

| | target | measured |
|---|---|---|
| memory | 2 GB for the node | 1.23 GB at most, for the store and the driver |
| reads a write | 0.95 | 0.861 |
| bytes written | 700 | 648. Merges within the archive come once in four cycles or more, and add an estimated 50. |
| CPU above a fresh ledger | 15 µs | **20 µs: 29.7 against 9.3.** |
| opening | well under 2 s | 1.0 to 1.7 s, and once 3.0 while others filled the disk. Replay adds 0.5 to 0.8 s, and added 6.8 s after a crash at 300,000 writes/s. |

It fell up to 29 s behind while the shared disk gave fewer than 22,000 reads a second, and caught up.

On a quiet machine, with 30 million rows, 8 million live bills and no extra filters, three runs of 12 s at 25,000/s:

| | fresh | old, between large merges | old, during one |
|---|---|---|---|
| CPU µs | 8.0–9.0 | 21.2 | 27.8, 33.4 |
| fetch p99, ms | 0.1 | 1.9 | 2.1, 2.3 |

That is 12 µs more between merges, and about 16 to 17 over a cycle if weighed by bytes written. So the target for CPU is missed, narrowly on a quiet machine. At full speed, where batches are large, a whole write takes 14 to 15 µs
between large merges, at 82,000 to 94,000 a second.

In the long run's profile a write's CPU was: submitting reads 7.0 µs, which is the kernel's and the virtual disk's; probing filters 6.3 (3.3 in a shorter run with fuse filters); merges 4.3; taking changes in 1.9; flushes 1.9;
finding the page 1.4; and checking and searching it 1.4. Two attempts on the filters gained nothing that we could keep. What is left to try is fewer probes, by one filter for a whole tier of young runs.

After 21 million writes with the real tiers, a scan of all 15.5 million rows agreed with the driver's model.

## A fresh ledger

CPU for each operation, against a plain Pebble with Bloom filters, a 176 MB cache and no log, both flushed, and neither behind the row cache. One run each.

| | Pebble | runs |
|---|---|---|
| 1 million rows of 90 bytes: write, with merges | 4.0 µs | 1.6 µs |
| read | 12.7 µs | 4.4 µs |
| read of a missing key | 9.4 µs | 0.9 µs |
| scan of 100 rows | 27 µs | 30 µs |
| 4,000 rows of 64,000 bytes: write | 546 µs | 412 µs |
| read | 119 µs | 49 µs |
| scan of 100 rows | 1,285 µs | 756 µs |
| the driver on 2,000 live bills: a write with its reads (Pebble with direct reads) | 25 µs | 3.9–4.6 µs |
| a member's list of 100 after that (Pebble reached 2.4 million writes, runs 6) | 1.4–4.1 ms | 0.5–0.7 ms |

## Ten times the size

Filters would take 8 GB. Past 1 GiB, the oldest runs are merged into one that has none. `TestFiltersKeepToTheirBudget` shows it with a budget of 64 KB: at 32,000 keys
a new key costs 0.02 reads, and at 320,000 it costs 1.02, with no more memory for filters. An old key costs 1.01 at both. As 0.36 of a write's look-ups are for new keys,
a write then takes about 1.25 reads. Two things still grow, by estimate: fences, to about 0.8 GB, and the rewriting of the bottom, to several hundred bytes a write. So such a node needs 3 GB.

## Why we trust it

- Random histories against a map, with tiers so small that 500 writes pass through all of them. The test fails unless a restart has hit the middle of a merge in every tier.
- A loss of power before each of about 950 disk operations; a kill at each of 150, followed by a loss of power under the next process; a full disk at each of 220; the same for a bulk load.
- Every page of every file with a flipped bit, a wrong length, zeros, another page's bytes or a read error, before a start and while running, and every file removed.
- Four fuzzers, which go in behind the checksums. They found nothing in 20 s each.
- The tests passed at their first run, which proves little, so we planted 13 bugs: four missing syncs, an ignored checksum, a scan that goes on after an error, and so on. Twelve were caught.
  The one that removes tables after a failed write of the manifest was not, since the test stopped removing too. It now goes on, and catches it.

One failure was the test's. `disktest.PowerLoss` tears a file against whatever had its name before, so it mixed a new manifest with the old one that it was renamed over. No disk mixes two
files. The test now takes the manifest from a crash that loses unsynced pages and renames only, and that still catches a manifest that is not synced.
