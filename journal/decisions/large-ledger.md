# The slowest requests on a large ledger

Over 5 million bills the first minute had a p99 of 678 ms and a stall of 1.35 s, and a killed node needed 4.3 s to be confirmed.

Figures marked *quiet* are from a fresh 32-thread Zen 3 virtual machine: 7 nodes, `generate --bills 5000000 --events 8500000`, then
`bench --bills 5000000` at 25,000/s for 30 to 36 s, from 5 s after the start. The two builds took turns on one network, three runs each.
The rest are from 8 cores of a busy Zen 5.

## The stall was the row cache growing

We suspected Pebble: compaction debt, write stalls, filters. An execution trace showed none of them. Reading the row cache did.
Its pages lay in stripes: all shards' first pages, then all their second. So a shard's 64 new pages lay 5 MB apart, in 64 huge pages
that nobody had touched. Each fault takes 4 ms on these virtual machines, and the shard's lock was held for all of them. All nodes
hold the same rows, so all stalled together. Fresh ledgers met the same at each doubling, in smaller steps.

A doubling now takes one stretch of memory (9f54343). The slowest `Put` of `BenchmarkGrow` fell from 242–257 ms to 4.6–6.7.
[Small pages](backlog.md#the-warm-up-was-not-slow-but-locked) later replaced that layout.

| p99 in ms, quiet | before (6dc503f) | after |
|---|---|---|
| to 92a8d01, one node killed | 225, 12.6, 123 | 10.7, 11.4, 17.0 |
| to 1da2875, three nodes killed | 2,347, 277, 573 | 13.3, 16.1, 18.4 |

Two more changes are in the right column, and their own shares were not measured. Compactions now rest in proportion to the room in
Pebble's top level; before, we saw p99 go from 12 to 48 ms for three seconds on 8 cores, and took that for a compaction. And a full cache drops references, history
pages and finished documents before live bills. We think that plain first-in-first-out caused the slow fourth minute, since CPU
per write rose with it, but have not run four minutes again.

## Restarting under load

A read that misses the row cache costs 30 to 47 µs, spread over up to 32 layers' filters and a block read. Tried for that:

| | result | kept |
|---|---|---|
| 4 KB blocks, not 16 | 34.3 against 33.6 µs a write, uncached | no |
| Reusing iterators | opening them is only a quarter of a single read's cost | not built |
| A smaller block cache | With cgo, glibc grows it by `mprotect`. Replay of 15,000 entries: 0.40 s at 176 MB, 0.22 at 40, and 0.18 to 0.22 without cgo, as releases are built. | no: a large store needs the room for filters |
| Filling the cache on several cores (e888ded) | full after about 2 s, when one core had done half; until ready took 10.1 s (1.7–11.5) against 7.1 (1.4–13.3) on one core, so no gain in that | yes, with doubts: p99 from the start was 17–18 ms against 16–231 |

We had taken the slow catch-up for cold reads. Much of it was replication. A log of every message at the follower showed that
the leader went on after the gap, so the follower checked 17,000 entries and rejected them. Then came one message for each root entry,
which the follower prepares and applies one by one, on about one core.

Seconds from the new process's start until `/readyz` answers, quiet, nine kills each; a third of them ran a build without cgo in the last three rows:

| | median | range |
|---|---|---|
| before (6dc503f) | 10.7 | 8.5–17.8 |
| the cache changes | 10.8 | 5.8–12.8 |
| and gathering entries for a late follower | 10.1 | 1.7–11.5 |
| the cache changes, and resuming at what was synced | 5.9 | 3.0–11.5 |
| all three (kept) | 4.8 | 1.5–10.7 |

The kept code resumes early only if over a thousand entries wait; the measured one always did. The third kill of a run was always the slowest
(9.5 to 10.7 s, against 2.4 to 3.3 for the first), and we do not know why. Some of those ended only after the load had. Until confirmed took 3.4 s (1.0–7.7)
against 2.6 (1.1–13.1) before, so that is no better, and the aim of 2 s is still missed. The five rows come from three machines. Replay alone takes 1.2 to 1.8 s with cgo, and 0.4 to 0.5 without.

## The slow kill was a compaction

The node's log put 1 to 2 s between "starting" and the start of replay, in some starts only. Pebble begins any compaction that is due while it opens, and
then waits for it before it looks for obsolete files. A kill during a compaction leaves one due. We take this for the slow third kill above, but did not repeat those runs.
Our own scheduler now grants none for the first 2 s.

A profile of the rest showed cold reads at about 40%, and the warm-up at 30%, though that needed far longer than the catch-up. It now gives way to the reads.
We did not just put it off, since after a blackout a node with cores of its own can fill its cache while it waits for the election.

Five nodes on a Zen 5, 11 to 12.5 million entries, 25,000/s. One follower, with two cores of its own, was killed nine times and started a second later, on each build in turn:

| seconds until ready | |
|---|---|
| before | 1.51, 4.92, 1.99 |
| no compaction at the start, and [no checks of certified signatures](recovering-nodes.md) | 1.98, 1.78, 2.32 |
| and the warm-up gives way (kept) | 1.51, 1.18, 1.75 |

With all five nodes and the load on the same eight cores, the last build took 1.59, 1.78 and 2.09 s, and the first 1.58, 2.92 and 1.46. What is left is cold reads, at about 25 µs a write.
