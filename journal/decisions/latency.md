# Where a write's wait goes, and what shortened it

The figures here are from screening runs of 3 to 12 s on a quiet virtual machine with 32 threads (AMD EPYC, Zen 3), with
7 nodes and the generator all on it. Most are single runs or pairs, good for choosing and no more. docs/performance.md has
the figures of record.

## The first run

The first pipeline (e4b996c) held 25,000 writes/s with p50 5.1 to 5.9 ms and p99 12 to 16 ms, and topped out near 50,000/s.
etcd on the same kind of machine gave 7.5 and 49 ms. We had expected the 2.5 ms of a bare commit round. Timers at each stage showed why not:

| median, µs | 200 writes/s | 25,000 writes/s |
|---|---|---|
| leader: check the signature, fetch rows | 97 | 40 |
| follower: the same, for one message | 125 | 530 |
| follower: apply | 58 | 230 |
| follower: the ledger's sync | 450 | 520 |
| follower: the counter's sync | 390 | 480 |
| from arrival at the leader to its reply | 2,070 | 3,720 |

One fdatasync alone takes 160 µs there, and 360 µs when seven processes do it at once on the one disk. The rest is the wait
for a root entry, and waking threads: a context switch costs about 12 µs in these machines. At 25,000/s the whole system kept
18 threads busy, so CPU turned into latency.

A profile of everything gave these µs of CPU per write: each follower 52 to 58 (signature 15, state store 6 to 7, page
faults 5), the leader 135 (sockets 38, signatures 21), the generator 155. It was flat. No one fix would halve it.

## Tried

| change | result | kept |
|---|---|---|
| A row cache in front of Pebble ([state-store.md](state-store.md)) | a follower's reads fell from 23% of its CPU to 3% | yes |
| Run an input on the goroutine that brings it, instead of one goroutine behind a channel (288ced5) | no change that these runs could show: 562 against 563 to 565 CPU s per million. It was measured together with the row cache, so its own share is unknown. | yes: it also cuts the root entry as a write arrives, not on Go's millisecond timers |
| Give the generator 6 threads, not 32 | p99 26 to 9.6 ms, and 520+158 to 462+110 CPU s per million. Its idle threads and collector were starving the nodes. etcd's runs get the same generator. | yes, 8 of 32 |
| A smaller heap: 16 MiB of ballast and GOGC 200, for 64 MiB and 300 | p99 9.1 and 10.2 against 10.0 and 22.9 ms | yes |
| No collection at all | p99 38 ms | no |
| Huge pages for the heap | 10% less CPU, but p99 25 to 32 ms | no |
| Huge pages for the signature tables | 1 µs less of a follower's 41 (on a busy Zen 5) | no: not worth unsafe code |
| Touch the row cache's memory one doubling ahead | p99 21 against 9.6 ms without, on a contended host; the runs without it showed no stall to cure | no |
| Root entries every 0.5, 1 or 2 ms | p50 5.7, 5.5, 5.5 ms in one set; 4.4 to 4.8 at 1 ms and 5.2 at 2 ms in a later one. 2 ms saves a tenth of the CPU. | 1 ms |
| 3, 4, 6 or 12 threads a node | p99 37 to 60 ms with 3, 12 with 4, 9 to 10 with 6, and no better with 12 | 6 of 32 |

## Wrong guesses

We blamed the garbage collector for the tail, and gave it room. That made things worse. The first touch of a page is a
fault in the host as well as the guest, so memory that is new costs more than memory that is collected and used again.
Turning collection off proved it.

We also took the generator for a neutral observer. At one point its own lateness was 10 ms of a p99 of 25. Its lateness is
now printed with every result.

## Can the counter's sync be hidden?

It is a fifth of an idle write's wait, and the reason that etcd is quicker on an idle network. It already overlaps the next
batch's sync. To take it off the path, it would have to run beside its own batch's sync. We did not build that, because of
this case: power fails with the counter at k and the disk at k−1. The node cannot tell that from having signed batch k and
then been restored from a copy. In the second case a write may be saved on this node's word, so it must not help elect a
leader that lacks batch k. In the first case no node that is up may have batch k. So a bare majority that loses power under
load would often never resume. Keeping the batch's entries beside the counter would solve it, but secure hardware offers
no such store.

## Denials after a failover

After a failover on 80 ms links, answers lagged commits: 25,000 entries committed and 6,500 answered. Nearly every batch held
a duplicate, each such batch waited for a read barrier, and the barrier's round queued behind the backlog. But a majority's
signatures on any root entry appended after the batch prove the same thing as a barrier. Now only a batch that appends
nothing asks for one. The change is in 4241cf4, whose subject names only the generator.

## Long links

With the leader in another region than the client, p99 was a whole round trip over the two that are needed. It was TCP.
At 80 ms, p99 was 291 to 399 ms under BBR with 12 or 64 connections, 280 to 352 ms under CUBIC with 64, and 189 ms in one run
under CUBIC with 12. We did not force CUBIC on our sockets: an unprivileged process often may not, and on a lossy link it is
the worse choice. docs/operations.md has the advice. A part of it was the receive window ([backlog.md](backlog.md)), and the second
round trip itself later went ([previews.md](previews.md)).

## A burst from idle

On a new network, going from nothing to 25,000 writes/s gives a p99 of 51 to 65 ms over the first 4 s, against 6 to 9 ms
when steady (three runs each, on a Zen 5 with little else running). After 6,000 writes at 2,000/s and a second's rest, the
same burst gives 5.7 to 8.9 ms. So the cost is that of a node that has just started, not of idleness. The likely part is
the signature tables, which a key earns after 100 checks and which are built one at a time; until then a check costs five times
as much. Building them for the roster's keys at the start (e1126e2) bore that out. With the other changes up to d3dace7, the burst's p99 was
9 to 11 ms against 97 to 126 (three runs each, Zen 3).

## 5,000 connections

The p50 was as with 64 connections, and the p99 four times as long. Each collection on the leader took 33 to 52 ms, two thirds of its
work done by goroutines that were made to assist. We take the cause to be that a goroutine assists for at least 64 KB of scanning, and
that thousands of them allocate in each cycle. A connection's writer now runs only while it has frames (93e95ab), which halves
the stacks. It did not help: 42 ms (28–45) against 34 (33–35) before. The readers still allocate, and so now may each new writer.
We kept it for the memory, which we did not measure, and because the code was frozen for the fault suite by then. [connections.md](connections.md) has the cure.

## Not built

- Writing a message to disk while its signatures are still being checked, which could hide about 0.6 ms at peak, but puts unchecked entries in the log.
- Holding a flood below the machine's capacity. On one shared machine a flood takes every core, and the others' p99 rose from 10 to
  between 40 and 64 ms. Any cap that we could think of also caps an honest bulk load on a long link.
