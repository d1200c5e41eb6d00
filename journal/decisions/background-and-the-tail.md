# Background work and the slowest writes

## The question

All nodes take the same writes, so they flush, merge and collect garbage at about the same moments. We suspected that this made the p99 at 25,000 writes/s.

## How we looked

A build that was not kept noted when each node began and ended each kind of background work, and when each write was due and answered. Twelve voters shared 32 Zen 3 threads and one disk, with shared signatures.
A write is *beside* some work if any node was at it within the write's first 3 ms. This is one run of 30 s, whose p99 was 11.4 ms.

| work | writes beside it | share of the slowest 1% | their p99, ms | the others' |
|---|---|---|---|---|
| removing tables after a merge | 3% | 34% | 21.2 | 10.7 |
| removing packs after a merge | 3% | 20% | 20.8 | 11.0 |
| merging tables | 30% | 57% | 13.5 | 10.5 |
| merging packs | 45% | 68% | 12.7 | 10.6 |
| inspecting the ledger's files | 23% | 42% | 14.1 | 10.9 |
| flushes | 28% | 36% | 12.2 | 11.1 |
| moving the base | 9% | 13% | 12.3 | 11.3 |
| the last 10 ms of a garbage collection | 3% | 5% | 12.3 | 11.3 |
| taking rows into the memtable | 55% | 65% | 11.8 | 10.8 |

**We had guessed the processors, and the worst was the removal of files.** The disk is mounted with `discard`, and we infer that it stalls while it frees blocks. Each node removed eight tables at once.
The nodes also merged in step. Each flush came after a random number of entries, but eight such draws even out.

## What we changed

- A node draws its number of entries between flushes once, when it starts.
- On a busy ledger it waits up to 7 s before it merges a segment's packs.
- It removes a table every 0.4 s, or faster if more than ten wait. It pauses before removing a pack, by that pack's size.

These are runs of 25 s, in the order of the table. We did not measure the three changes apart.

| build | p99, ms | p99.9 | p99 of writes beside no work on files and no collection | seconds that the threads waited for their host |
|---|---|---|---|---|
| before | 19.5 | 29.3 | 16.9 | 17 |
| after | 10.0 | 13.0 | 9.2 | 5 |
| after, and no file is ever freed | 8.7 | 10.8 | 7.8 | 0.3 |
| that, and no packs are merged | 8.2 | 10.4 | 7.8 | 0.2 |
| before | 9.1 | 13.9 | 7.9 | 0.2 |
| after | 9.1 | 11.8 | 8.5 | 0.2 |

**On a quiet host all background work is about 1.2 ms of a p99 of 9.1, and these changes did not move the p99.** They shortened the p99.9, in one quiet pair. On one disk a stall hits every node, whichever node causes it, so being out of step cannot help much.
We keep the changes for nodes with a disk each, where a majority can pass the busy ones by. That was not measured.

## Not built: writing each pack once

Merging packs and removing the short ones is at most 0.8 ms of the p99, and 0.2 to 0.3 µs of each node's CPU. A busy node could skip both if it moved its base only at the end of a segment.
Its log would then be six files and not two, and a start after a crash would hash up to 300,000 entries, which we put at 0.2 s more. That time counts against the 2 s bound, so we left it.

## A ledger that only seemed cold

The state took itself for cold after any load of over 100 µs. Page faults and preemption made that true of a new ledger for a quarter to a half of the time, and each append then woke two more threads.
The store now records when a look-up really went to the disk.
