# The leader's turn, and the length of a round

**The problem.** [Where the time goes](../measurements/where-the-time-goes.md) showed two things at the leader. At the peak, the longest wait that is not distance is the one for a root entry.
Near the top rate the turn, which is the right to order writes, is held all the time while its goroutine computes for about half of it.

[The patch](the-leaders-turn.patch), against `fd98e110`, has a switch for every experiment below, the lost ones too. It builds only on Linux, and its split is unsafe. No trial gave a wrong answer.

## Rounds of 3 ms

Twelve voters on one quiet machine of 32 threads took 25,000 writes a second with shared signatures, for 3 or 4 s. The arms took turns in a random order. Figures are medians, and the p99 has its range.

| six runs each | p50 | p99, ms | all nodes' µs a write | of 0.5.0's |
|---|---|---|---|---|
| 0.5.0 | 6.2 | 10.0 (9.5–16.8) | 342 | |
| rounds of 5 ms, as before | 7.8 | 12.3 (11.4–12.8) | 273 | 0.80 |
| 4 ms | 7.3 | 11.3 (10.5–11.9) | 287 | 0.84 |
| **3 ms** | 6.6 | **10.3** (10.2–10.9) | 308 | 0.90 |
| 3 ms, and the SDK gathers for up to 2.5 ms | 6.8 | 10.5 (9.9–10.8) | 297 | 0.87 |
| 4 ms, a beat of 0.8 ms, and the desk's news and the patient queue below | 7.5 | 11.6 (11.4–12.0) | 279 | 0.81 |

| four runs each, on another host; two more were disturbed, with p99s up to 188 | p50 | p99 | µs | |
|---|---|---|---|---|
| 0.5.0 | 5.6 | 9.2 (8.4–10.1) | 317 | |
| 3 ms | 6.2 | 9.8 (9.6–10.0) | 287 | 0.91 |
| and nothing is shown ahead of the root entry | 6.3 | 10.5 (9.9–10.7) | 269 | 0.85 |
| and followers hear of commits every 25 ms, not 8 | 6.6 | 11.1 (10.3–12.0) | 276 | 0.87 |
| and they share an append among fewer cores | 6.6 | 10.8 (10.6–11.3) | 266 | 0.84 |
| 4 ms, nothing shown, 25 ms, the desk's news and the patient queue | 7.1 | 11.7 (10.8–12.1) | 245 | 0.77 |

Every lever trades about a millisecond of the p99 for 5 to 9% of the processors. **None reached 0.75 within 2 ms of 0.5.0's p99.** A round costs each node about half a millisecond of processor time, of which the two syncs are the largest part, and no voter may skip those.
The p99 at the peak is the main figure, and the machines are over 80% idle then. So we chose 3 ms, and keep 5 in a surge, where processors are short. Between regions a round is now 4 ms, by the rule for distance.

## What the turn waits for

Go's trace of one second, beside a profile of another run, gives this for single writes on a full leader (Zen 3) whose desk was already out of the way.

| computing | its thread waits for a core | woken, and waits for one of Go's threads | preempted by Go, and waits likewise | waits for the digest's helpers, or the store's lock | idle, or in a system call |
|---|---|---|---|---|---|
| about 55% | about 24% | 6% | 4% | 3% | 7% |

The kernel gives that thread a fair share, like any of the dozen that want a core. It also leaves cores idle meanwhile: in every arm the leader's machine stopped at 6.1 to 6.6 busy cores of 8, with 3 to 4 threads queued.

## The trials

These ran on twelve machines of 8 cores, for 5 or 6 s each. **The hosts spoiled most of them,** by taking up to 58% of the leader's machine. So we list only those in which the leader lost at most 0.25 of a core, but for the marked one. Each is one run, so only large differences count.

| Zen 3, single writes | 175,000 offered: thousands committed; the turn | 140,000 offered: p50; the turn |
|---|---|---|
| as before | 157; 99% | 85, 180; 90, 99% |
| *packets*: the SDK lets full requests share one | | 78, 119; 90, 98% |
| and keeps to one connection | | 60; 90% |
| and the leader reads every 1 or 1.5 ms | | 66, 153; 95, 98% |
| and *news*: the turn never waits for the desk | **174, 182**; 95% | 118; 93% |
| and *patient*: acks go before queued writes, with a step every 0.5 ms | | 105; 98% |
| and *split*: the state has a goroutine of its own | | **57, 60**; 62% |
| news, and split alone (the leader lost 0.9) | 154; 57% | |
| news, and only three workers prepare | 145; 85% | |
| news, packets, patient and four workers | 150; 98% | |
| news, six threads, and another goroutine does the sending | 154; 85% | |
| news, no debts for slow turns, no writes to sockets in the turn | 167; 98% | |

| Zen 4, 200,000 offered, with packets and news | thousands committed | µs of the turn for a write |
|---|---|---|
| with one connection and a beat of 1 ms | 197 | 4.6 |
| signatures are checked on threads of low priority | 184 | 4.5 |
| the turn has a thread of its own, five steps of priority above the rest | 167 | 4.0, and 3.4 at 183,000 while the leader lost 0.5 |
| split | 185 | 2.5 |

The last trials had a quiet leader (Zen 4), and took turns. They compare main with the changes that we kept, and with priority on top. A wait is the median generator's p50, or the worst one's p99.

| 5 s each | p50 | p99 | the turn | busy cores |
|---|---|---|---|---|
| 190,000 single writes: before | 111, 112, 113 | 368, 396, 215 | 90, 98, 94% | 6.5 |
| **news, packets and the relay's rule** | **60, 42, 46** | **124, 91, 104** | 85, 76, 85% | 6.2 |
| and priority | 59, 50, 49 | 200, 149, 107 | 72, 64, 68% | 6.0 |
| 600,000 in batches: before | 108, 105 | 805, 1,551 | 89, 100% | 6.0, 6.3 |
| all four | 130, 127 | 1,257, 1,282 | 80, 92% | 5.9, 6.2 |

In batches both builds committed 573,000 to 590,000 a second, so nothing here gains there, and the median was a fifth longer.

## What we kept, and why

- **News.** The turn leaves commits and verdicts for the desk, and the next goroutine to come there passes them on. It slept at that lock for 3 to 7% of the time. An [earlier form](following-the-load.md#what-failed) worked only in a rush; this one has no modes, and wakes no more threads at a commit than before.
- **Packets.** A generator sent a packet for every two single writes, and the tunnel and the kernel took a fifth of the leader's machine. With 64 writes under way, full requests now wait for the SDK's gap too. A generator then sent 8,000 packets a second where it had sent 33,000.
- **A starved relay is left in a surge too.** We had thought that every relay is tardy then. But a starved one held up the three voters behind it. The simulator shows the rule at work; no trial isolated its gain.

## What we did not keep

**Priority** was committed and reverted. The pipeline's goroutine took a thread of its own and raised it by five steps, where `RLIMIT_NICE` allowed. That shortened the turn by a sixth, and no wait: once the desk was out of the way, the machine was the limit.

**The split** halves the turn, and just below the top it had the shortest waits of any arm. It did not raise the top rate, since the machine's processors end at about the same point: 154 against 157, and 185 against 184 and 197.
What we measured ignores turns, chains of requests, votes and a change of leader. A safe one must roll back placed writes when the lead is lost or halted, forget that they were settled, and call back into consensus from the rules without a deadlock at the state's lock.
We judged that too much risk in the core while a shorter turn gains nothing on 8 cores, as priority showed. **It is the next thing to build** for a leader with more cores or slower ones.

| also tried | result |
|---|---|
| The patient queue | It moved the wait from the acks into the queue of writes: 8 ms for signatures against 20, and 33 for ordering against 15, on different machines. The whole was no shorter. |
| Fewer workers or threads, smaller hearings, a sending goroutine | No gain, and the first two lowered the rate. |
| Workers make the entries ahead, and the turn only dates them | By the profile it could save a tenth of the turn. Three runs on a crowded machine gave 2.5 to 2.9 µs against 2.9 to 3.6 in batches, and nothing for single writes. Unproven. |
| One connection for a near node, and a slower beat | They were part of the best arms, and never gained by themselves. The beat adds to every wait. |

**Overload** does not make the leader do less: offered 260,000 single writes it committed 237,000, and offered 700,000 in batches 599,000, the most of any run on those machines. But once the backlog passes the timeout, many writes are committed after their caller has given up, so *saved* falls.
That, with the hosts, is the likely cause of the earlier 171,000 at 240,000 offered. We did not change it.

## What stops the least figures

[The table, repeated](../measurements/where-the-time-goes.md#after-the-leaders-changes), has the runs of 60 s. 250,000 between regions holds. The other three are missed.

- **200,000 single writes.** The leader takes 26 µs a write and the tunnel and kernel 8 more, so that rate needs 6.8 cores. No arm got the kernel to keep more than 6.6 busy. Signatures are over a quarter of the 26, and serving clients a sixth; followers have over three cores to spare.
- **600,000 in batches.** The leader takes 8.5 µs and the tunnel 1.8, which is 6.2 cores, and the turn is held 80 to 100% of the time. Both end at about 590,000.
- **0.75 of the CPU at the peak** needs rounds of 5 ms and more, as the first table shows. Both of those tables are from before most of the store's changes of the same day.
