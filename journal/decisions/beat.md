# Reading on a beat

## The problem

At 25,000 writes/s the leader took 105 to 126 µs of processor time for a write, and 35 µs for the same write when it was saturated. The difference is
not work on the write. `perf` showed 23,000 to 28,000 context switches a second, about one for each write, and 27 µs a write in Go's scheduler. Each packet
woke Go's poller, then the member's reader, then a worker, and that worker checked one or two signatures and ran a whole step of the replica on a cold core.

## What was built

Once writes arrive more than 3,750 times a second, by clients' connections or from other nodes, packets wake nobody. A timer of the kernel wakes one goroutine every 400 µs.
It reads every socket that has input, checks the signatures together, and judges the writes in one step. Below that rate the goroutine that reads a write judges it at once.

[An earlier attempt](round-traced.md) had tried each half, and kept neither. Three things were missing.

- **Go's poller wakes for every packet,** whether or not a goroutine waits for that socket. So the hub now duplicates each client's descriptor and closes the one that Go knows.
  Its own epoll set is behind a second set, which it mutes during the beat.
- **A goroutine that judges may wait for the disk,** and pings would have waited with it. Now each beat takes another goroutine from a pool, so the last one may take as long as it needs.
- **One reader for all let a flood delay the others.** Now one goroutine at a time serves a party, and a party that is still waiting at the next beat gets its own.

Admission lost its blocking `Take` and its workers. It has no goroutine now, so the simulator can run it.

## Each change alone

Twelve voters on a quiet machine with 32 threads, at 25,000 writes/s, each signed alone. Three runs of 6 s each took turns, and the host was busy during the first.

| | nodes' CPU, µs a write | p50, ms | p99, ms |
|---|---|---|---|
| before | 643, 578, 580 | 8.8, 6.9, 6.4 | 30, 26, 22 |
| the reader judges, and Go's poller is out | 591, 572, 575 | 7.8, 6.3, 6.4 | 24, 17, 24 |
| and a beat of 400 µs (kept) | 568, 541, 547 | 7.9, 6.2, 6.7 | 34, 21, 16 |
| a beat of 800 µs instead | 563, 548, 546 | 7.8, 6.8, 7.8 | 26, 16, 18 |

With three voters on 14 threads and their folders in memory, a commit is so quick that the beat's cost shows. These are single runs.

| | leader's CPU, µs a write | its switches a second | p50, ms | p99, ms |
|---|---|---|---|---|
| before | 126 | 26,000 | 2.1 | 5.0 |
| no beat | 113 | 25,400 | 1.9 | 5.1 |
| 250 µs | 94 | 17,400 | 2.2 | 6.5 |
| 400 µs | 82 | 16,100 | 2.4 | 6.2 |
| 800 µs | 71 | 14,100 | 2.7 | 6.6 |

A lone write is no slower: its p50 was 1.54 and 1.51 ms before, and 1.48 and 1.50 after, with five voters and their folders in memory.

**The cost.** While the beat runs, every call at that node waits 0.2 ms on average before it is read, and that includes reads.

**Not built:** threads that wait in `epoll_wait` themselves, which would save one more wake-up for each beat. Such a thread keeps its share of `GOMAXPROCS` until Go's monitor takes it back,
which can take 10 ms, and avoiding that needs a private function of the runtime.

## Further changes, each alone

These are pairs of runs of 6 s at 25,000 writes/s, on 14 threads of a machine whose other threads were busy. Processor time is in µs a write.

| change | voters | before | after | |
|---|---|---|---|---|
| An entry node reads on the beat too, and forwards each pass in one message. All clients were at one follower. | 3 | nodes 179, 164; that follower 84, 75 | 138, 147; 58, 64 | kept |
| A build with cgo gets the timer slack. Signatures were shared. | 5 | nodes 197, 195 | 165, 182 | kept |
| One goroutine answers a whole commit, and writes once to each connection. | 3 | leader 84, 87 | 89, 85 | No gain shows. It is kept because a channel of 2 MB and its workers go. |
| One goroutine writes to all followers' links, in place of one for each. | 12 | | | The host was overloaded in all three runs, so they say nothing. It would lengthen the way to the last follower, and was dropped. |

**The timer slack** was found by accident. Releases are built without cgo, but `go install` uses it, and there the call that sets every thread's slack failed silently. A build without cgo took 173 and 169 µs against 208 and 204,
and a lone write 1.5 ms against 1.7. A thread may set only its own slack, so `node run` now sets it and begins the program again. Releases gain nothing by this.
The first two tables of this page were measured with cgo and before this change, and a release gains a little less by the beat: without cgo, the leader of three went from 109 to 79 µs.

## What the work must cost, and what is left

`perf` at 100,000 single writes/s, with three voters and every client at the leader, gave these µs a write. The leader took 34 in all.

| part | now | the least that we see |
|---|---|---|
| reading and writing sockets, in the kernel | 3.1 | about 2: a read of 6 µs for each member and beat, and a write of 10 for each member and commit. The clients used several connections each. |
| decrypting and cutting frames | 1.1 | 0.5, with a TLS that decrypts in place |
| parsing, the desk and admission | 1.4 | 0.7 |
| verdicts and accounts, on the ordered goroutine | 0.5 | 0.2, if the desk's work at a commit were moved off it |
| proofs and replies, with their encryption | 1.6 | 0.8 |
| Go's scheduler, for the whole node | 1.9 | 1.0: a wake-up of 25 µs for each beat and each commit |
| all | 9.6 | about 5, by estimate |

At 25,000/s the same parts came to about 31 µs, where they had been 55. The difference from the table is in the kernel and the scheduler, whose costs go by packets and not by writes.

**No new frame for replies.** We had meant to send one proof for all of a connection's writes in a commit. But the prover and the abridged replies already share the upper hashes, and
building a reply is 0.5 µs of the above. The packet costs twenty times that.

**Garbage.** A single write still allocates about four times on this path: its frame, its batch, its ticket, and once inside `crypto/tls`. That is about 0.4 µs. To use a batch again, the node would have to know that
no copy of it is left in the leader's queue, and a mistake there would judge the wrong bytes. We left it.
