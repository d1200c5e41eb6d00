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
| Young runs are outside the filters' budget | 720 million keys had 926 to 943 MB of filters, against a budget of 917. A passing peak would have begun the merge into the bottom, and cost a read for each new key for good. | That merge did not begin, at up to 1,020 MB. |
| The heap gives way to the filters | In the long run a node reached 2,020 MB. | Not measured alone. On the final build the most was 1,790 MB, in drains beside 1,010 MB of filters, but its heap is also smaller for other reasons. |
| The feeds' index does not rest while nothing commits | A node that has joined or migrated has the whole ledger to index. | 70,000 entries a second under load, and 450,000 idle: 100 million took under 4 minutes. |

**Two earlier verdicts were wrong.** [store-of-runs.md](../decisions/store-of-runs.md) found that huge pages make a start slow. They do where the host has to find memory for them, but a restart gets back the pages
of the process before it. It also supposed that the processor overlaps the misses of a batch of filters anyway. It does not: a probe took a whole miss, 110 to 130 ns, even in a loop of probes alone. We think a probe has too many instructions for
the processor to look far enough ahead. Working out all addresses first, and then touching them in a loop of a few instructions, overlaps them.

**What did not help.** A read costs what it costs to wake the virtual disk. With a bare reader at 18,000 a second on a busy machine, in turns of 0.4 s, twice:

| | 4 KB, 8 at a time | 1 KB pages | buffers on huge pages | 2 at a time | 32 at a time |
|---|---|---|---|---|---|
| CPU µs a read, with the reader's own wake-ups | 34, 30 | 29, 32 | 32, 31 | 46, 41 | 19, 19 |

Only larger batches help, and gathering 32 reads takes a leader 1.8 ms. We did not build that.

## Thirty minutes: the peak held

Build 828bc40, which lacks the fetching of slots and the heap's giving way. Updates fell evenly on 26 million bills. All 45 million writes were answered, none wrongly, with no election, through two merges into the base.
The p50 was 14.8 ms, the p99 33 and the worst wait 311. The p99 of each minute was, in ms:

    41 27 35 30 34 28 32 30 33 31 32 28 54 37 28
    31 34 42 34 34 34 29 30 37 28 25 27 27 25 36

A fresh ledger on that build had 10.6 and 22, in one minute just afterwards. **So only 2 minutes of 30 were within 5 ms of it**, and the median minute was 10 above. Of the 4 ms at the median, about 1.5 are
the two fetches and about 1 the slower syncs, by the bare disks' table. The fresh ledger beside a bare reader suggests that the rest is the machine's too, but it is one run.

| | n1, the leader | n2 | n3 | goal |
|---|---|---|---|---|
| reads a write; in the worst minute up to 0.87 | 0.83 | 0.83 | 0.82 | 0.95 |
| bytes written a write, in a whole cycle | 615 | 613 | 586–612 | 700 |
| most memory, MB | 2,020 | 2,001 | 2,009 | 2,000 |
| CPU µs a write, old and fresh | 118, 96 | 67, 46 | 76, 53 | 15 more |

**The CPU is 21 to 23 µs more.** A follower's profile during a merge into the base has: submitting and awaiting reads 8.7 µs, merges 9.3 (about half that over a cycle), filters 4.2, finding the tables 1.1,
finding and checking the page 2.9, and the row cache's evictions 0.9. A fresh ledger spends 3 to 4 on the same. The largest part over a cycle is the reads, and the three attempts on it above gained nothing.
Left to try: bisecting the fences of a batch in step, and merging a base in which few rows have changed without decoding each.

## Failures, on b22a215

| | runs |
|---|---|
| Ready after a kill at the peak, from the new process's start, s | n1: 2.1, 1.7. n2: 3.8, 1.2. n3: 3.2, 3.1. The old process took 0.2 to 0.7 more to go. |
| the same on f24f7d2, and before huge pages | 1.8, 1.7; 1.3, 1.7; 6.1, 4.8. Before: 2.5, 2.6; 1.7, 1.7; 3.9, 4.5. |
| All paused for 8 s: worst wait of a write made after the return, s | 2.6, 1.7, 2.5. At the end of the long run, during a merge into the base: 2.4, 2.2, 2.2. |
| the worst wait of all, s | 8.6, 8.6, 9.0, and 8.4, 8.7, 8.6 |
| the drain's first two seconds, thousand writes/s | 86, 109, 84, and 87, 87, 91 |
| All killed, and started 8 s later: worst wait in the first whole second after the election; and of all, s | 1.9, 2.1; and 10.9, 10.3. Eight starts were ready in 1.6 to 3.2 s, and one in 10.7, while its host stole three cores. |

**The 2 s are missed, for the start and for new writes.** A start on a calm host is 0.6 to 0.8 s to open, 0.2 to 0.3 to replay, and 0.5 to 0.7 to catch up with what it has missed. All three scale with the disk, and the slow runs were on overloaded hosts, as far as we looked.
Starting without the oldest filters would save 0.3 s, but cost eight reads for each new key meanwhile, so it was not built.

The slowest disk allows 123,000 writes/s at 0.86 reads each, so the drain is at 68 to 89% of that. These short runs needed only 0.6 to 0.8 reads a write, so the disks themselves were at 55 to 70%. The leader's 8 cores, which also carry the tunnels, are the likelier limit.
The SDK lets a short outage's backlog go first for a while, and writes to hot records wait behind it anyway. So a new write waits about as long as the drain takes, and 2 s need about 105,000/s. Merges do not yet yield to a drain.

## A join

n3 was wiped at the peak, and started 30 s later. The others' p99, in ms, in the median and the worst second:

| | before | while it joined |
|---|---|---|
| e39de15 or just before, page cache dropped every 2 s | 23, 59 | 23, 135 |
| b22a215 | 19, 30 | 17, 59; the next worst second had 30 |

**The worst second misses 1.5 times**, in 3 seconds of 68 and then in 1 of 60. With two voters left, every stall of either shows. Most of the first run's fell where a merge had just freed its files, on either node, which also happens with no joiner; the cause is not proved.
Killed after 45 s, the joiner kept 29 of 267 ranges. Once the load ended, the remaining 4 GB of state came at about 125 MB/s and 8.5 GB of history at 140, which is 54 and 60% of the bare network. 500 MB/s cannot be shown on these machines.

## A fresh ledger, beside 89f8e56

Three alternating runs of 3 to 10 s, each release with its own load generator. Waits are mostly the network's, and vary more between runs than between releases.

| | 89f8e56: p50, ms | p99 | nodes' CPU µs | b22a215: p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| 25,000 writes/s | 16, 8.6, 14 | 364, 17, 27 | 240–245 | 8.2, 12, 9.0 | 16, 24, 19 | 193–216 |
| 25,000 reads/s | 13, 7.6, 10 | 49, 50, 50 | 137–156 | 8.0, 11, 7.1 | 70, 45, 52 | 125–128 |
| 100 records of 64,000 bytes a second | 12, 15, 13 | 20, 26, 19 | 11,600–13,100 | 11, 15, 14 | 18, 24, 24 | 11,400–12,000 |
| a list of 100 | 9.9, 13, 9.9 | 18, 18, 14 | | 8.3, 12, 8.4 | 13, 17, 13 | |

## Feeds and audits

| | 1 million entries | 10 million | 100 million |
|---|---|---|---|
| feed from 0 of a member with no entries, s | 0.01 | 0.01 | 0.02 |
| of one with 3.4% of them, µs for each of its own | 11 | 10 | 14, over the first 40 million and across the network |
| of one with 60% | 1.6 | 1.8 | |
| first audit, s | 4.4 | 21 | not run |
| `audit --resume` of 100,000 more, s | 1.1, 1.0, 1.0 | 0.9, 1.0 | |

The first two columns are from a busy machine of 32 threads. `export` checks all that its folder holds, so its update took 1 s and 4 s.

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
