# An old ledger, with a disk for each node

[The first long run](an-old-ledger.md) had three nodes on one disk, and missed the peak. Here each of three voters has a virtual machine of 8 cores (Zen 5) with its own disk, and the
load has a fourth. The traffic is 25,000 single writes/s unless a line says otherwise.

## The ledger, and the machines

Each machine generated the same 100.5 million entries by itself, in 6 to 7 minutes: 30 million bills for the load, and 70 million other writes. That is 52 million rows and 34 million index rows.
To get the filters of 720 million, a throwaway program added seven runs of the oldest tier, with 671 million keys that have no value and lie evenly among the real ones. The nodes were
the plain product, which opens, holds and probes those filters like any others. Only their fences are too small, by about 50 MB. Joins ran without them, since they are in no digest.
The page cache was dropped every 2 s, and the disks' own counters agree with the store's reads.

| the bare disks | n1 | n2 | n3 |
|---|---|---|---|
| random reads a second, 128 at a time | 106,000 | 113,000 | 138,000 |
| CPU µs for each | 7.7 | 7.2 | 5.8 |
| 21,600 a second, 16 at a time: p50 and p99 of a batch, ms | 0.3, 1.0 | 0.3, 0.6 | 0.3, 0.5 |
| CPU µs for each of those, with a sync every 2 ms | 31 | 32 | 26 |
| long reads, GB/s | 3.7 | 2.4 | 3.7 |

Three things about these machines colour every wait below.

- Their network is tunnels, which carried 231 MB/s. Under load a bare echo between two voters took 3 to 17 ms in the median, and 8 to 63 at the p99. A fresh ledger's p50 was 10 to 13 ms.
- Their hosts were shared. After that table n3's was often overloaded: it stole seven times as much CPU, a sync took up to 9 ms, and a bare reader once got 5,100 reads a second.
- Reading the disk slows the network. A **fresh** ledger beside a bare reader of 18,000 pages a second had a p50 of 19 ms and a p99 of 156, and a minute later, alone, 10 and 21. That is one pair of runs.
  We suspect that one thread of the hypervisor serves both devices.

## Changes

| change | why | what it gained by itself |
|---|---|---|
| One search for all of a key's tables (`atlas`) | A search in each of 15 runs took 2.4 µs a write. | A look-up of a new key in 20 runs: 3.6–4.8 µs, then 2.8–3.4. |
| Filters on huge pages, in an arena for each tier | See below. | That look-up: 2.4–2.5 µs. Opening 970 MB: 0.6–0.86 s, then 0.3–0.5 (0.5–0.8 when the host must first find the memory). On n3 1.3–2.1, then 0.9–1.7. |
| The filters' slots are fetched in a loop of their own | See below. | That look-up: 2.6–3.1 µs, then 1.5–1.9, in five alternating runs. |
| One goroutine makes all direct reads | A leader's workers made 5,000 calls a second for 3.5 reads each, and each kept one of Go's processors while it waited. Runnable goroutines waited 8.5 s in a trace of 2 s, against 2.9 on a fresh ledger. | At the peak less than the noise: p99 36 ms, then 32, with the same CPU. A drain rose from 78,000–98,000/s to 99,000–118,000, but that pair also differs by other changes. It stays since it replaces a pool and a semaphore. |
| A replay fetches rows ahead of the rules | The disk and the rules took turns. | 14 µs an entry in one start, then 10 to 12 in four. |
| Young runs are outside the filters' budget | 720 million keys had 926 to 943 MB of filters, against a budget of 917. A passing peak would have begun the merge into the bottom, and cost a read for each new key for good. | That merge did not begin, at up to MAXFLT MB. |
| The heap gives way to the filters | In the long run a node reached MAXRSS MB. | RSSAFTER |
| The feeds' index does not rest while nothing commits | A node that has joined or migrated has the whole ledger to index. | 70,000 entries a second under load, and 450,000 idle: 100 million took under 4 minutes. |

**Two earlier verdicts were wrong.** [store-of-runs.md](store-of-runs.md) found that huge pages make a start slow. They do where the host has to find memory for them, but a restart gets back the pages
of the process before it. It also supposed that the processor overlaps the misses of a batch of filters anyway. It does not: a probe took a whole miss, 110 to 130 ns, even in a loop of probes alone. We think a probe has too many instructions for
the processor to look far enough ahead. Working out all addresses first, and then touching them in a loop of a few instructions, overlaps them.

**What did not help.** A read costs what it costs to wake the virtual disk. With a bare reader at 18,000 a second on a busy machine, in turns of 0.4 s, twice:

| | 4 KB, 8 at a time | 1 KB pages | buffers on huge pages | 2 at a time | 32 at a time |
|---|---|---|---|---|---|
| CPU µs a read, with the reader's own wake-ups | 34, 30 | 29, 32 | 32, 31 | 46, 41 | 19, 19 |

Only larger batches help, and gathering 32 reads takes a leader 1.8 ms. We did not build that.

RESULTS

## A migration outside the pause

Three designs were weighed. The new node could serve from Pebble while it migrates, which needs no step by the operator, but keeps a second store on the write path for one upgrade. A copy
made ahead could be brought up to date from Pebble's newer files, but compactions drop the deletions that this would need. We built the third: `node migrate` links Pebble's files, migrates those, and replays the running node's archive, which
holds only entries that are committed and synced. The replay is needed: five minutes at the peak are 7.5 million entries, or over a minute of pause. The old files are now removed after the start, not before.

Three nodes of 89f8e56 on 5 million entries, at 5,000 writes/s on a busy machine, were upgraded one after another. No write failed, and no answer was wrong.

| worst wait, s | the old node is killed | it is stopped |
|---|---|---|
| it migrates at its start | 6.3 | not run |
| it was migrated early | 0.86 | 3.1, 3.6 |

The new node had opened its stores 70 ms after it started. The rest is the old release, which closes its port and then waits 2 to 3 s for Pebble. Nothing near 720 million rows was migrated.

## A feed beside an accepted loss

Both sides were broken. After the loss, a page failed as it looked back for its request's key, which is now reported as unknown. Before it, the ledger left out the request that the loss cuts short, and so
had nothing to give. A feed that reaches the loss still stops, since it never skips, but now names the position from which to go on.
