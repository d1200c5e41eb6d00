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

**The cost.** While the beat runs, every call at that node waits 0.2 ms on average before it is read, and that includes reads.

**Not built:** threads that wait in `epoll_wait` themselves, which would save one more wake-up for each beat. Such a thread keeps its share of `GOMAXPROCS` until Go's monitor takes it back,
which can take 10 ms, and avoiding that needs a private function of the runtime.
