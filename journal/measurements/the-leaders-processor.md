# Single writes, and the leader's processor

[Following the load](../decisions/following-the-load.md) left two questions. Had it made writes that are signed alone slower than in 0.5.0? And what gives the ordered goroutine its processor, without a privilege?

- **We found one real cost: rounds of 5 ms add 2 ms to the median at the peak.** The longer p99, and the longer median on twelve machines, did not show again. Between regions the noise was too great to tell.
- Lowering the other threads cuts the ordered thread's wait for a core by more than half. It gains single writes 0 to 7% in rate, or about 15% with the desk's work moved too, in three noisy runs. Batches gain nothing.
- Nothing here is in the product. [The patch](the-leaders-processor.patch), against `68bddcec`, has a switch `TW_NAME` for each experiment. It builds only on Linux.

## Method

Each trial had a new ledger, and the arms took turns. No answer was wrong.
*One machine* has 32 threads (Zen 3) and twelve voters, at 25,000 single writes a second for 7 s. [*Twelve machines*](twelve-machines.md#the-fifth-question) have 8 cores each (Zen 3), and the same one led, except where noted.
There the order of the arms was reversed in each second turn. A wait is the median generator's p50, or the worst generator's p99, in ms.

**The twelve machines were noisy.** The hosts took up to two thirds of some follower's time, and some generators ran seconds late. No trial measured more than 12 s, so no rate counts as held. Only rows of one table compare.

## One machine

The figures are medians, with the range. A first turn is left out: the host kept the machine waiting, and every arm had a p99 of 20 to 116, the worst being 0.5.0's.

| | runs | p50 | p99 | cores of all nodes |
|---|---|---|---|---|
| 0.5.0 | 7 | 6.1 (5.3–6.4) | 13.4 (9.7–21.0) | 11.9 |
| 0.6.0 | 7 | 8.1 (7.6–8.5) | 13.4 (12.3–14.8) | 9.9 |
| rounds as in 0.5.0, `ROUND=0` | 3 | **6.1** (5.3–6.5) | 12.8 (12.6–15.8) | 12.1 |
| rounds of up to 3 ms, `ROUND=3` | 7 | **6.3** (6.1–7.3) | **11.2** (10.7–20.5) | 10.5 |
| the old windows, `OLDWIN` | 3 | 8.1 (8.0–8.3) | 13.1 (13.0–15.1) | 10.0 |
| 16 writes together in a rush too, `RUSH=16` | 3 | 8.1 (7.5–8.3) | 14.0 (12.1–14.3) | 10.1 |
| followers do not judge the leader, `NOJUDGE` | 3 | 8.1 (7.5–8.3) | 13.4 (12.8–14.8) | 10.1 |
| refused writes go again, with no review, `NOREVIEW` | 3 | 8.2 (7.8–8.4) | 14.3 (12.4–14.6) | 10.0 |
| version 5 of `apply`, `APPLY=5` | 3 | 8.1 (7.6–8.3) | 12.7 (12.5–14.0) | 10.0 |
| a locked thread, `LOCK` | 4 | 8.3 (7.9–8.3) | 13.6 (12.5–14.8) | 9.7 |
| `LOCK`, `NICE=10`, `POST` and `ERRAND`, as below | 4 | 8.0 (7.8–8.2) | 13.6 (12.4–13.7) | 9.4 |
| clients enter at followers, `AWAY` | 4 | 8.8 (8.5–9.2) | 15.6 (14.6–16.6) | 12.7 |

The rounds alone explain both the longer median and the saved CPU. **Rounds of 3 ms give the 2 ms back, at the p99 too, and keep 70% of the saving.**

## Twelve machines: is 0.6.0 slower?

At 130,000 single writes a second for 8 s, it was not, and no switch shows a cost that passes the noise. Version 5 and the old way with refusals were each about 5 ms quicker at the median, which three runs cannot settle.

| | p50 | p99 |
|---|---|---|
| 0.5.0 | 64, 72, 44 | 278, 1,281, 114 |
| 0.6.0 | 39, 37, 45 | 268, 84, 156 |
| `ROUND=0` | 207 (two generators ran late), 36, 71 | 1,207, 90, 211 |
| `OLDWIN` | 78, 38, 40 | 221, 81, 93 |
| `RUSH=16` | 37, 45, 46 | 77, 167, 102 |
| `NOJUDGE` | 41, 44, 34 | 186, 116, 64 |
| `NOREVIEW` | 32, 33, 36 | 85, 76, 103 |
| `APPLY=5` | 32, 30, 37 | 71, 66, 91 |

The turn was held for 50 to 73% of the time here, and for over 90% in the run that raised the question. So we also offered 175,000 for 12 s, on hosts that had become busier. That was past the top for both.
0.5.0 saved 150, 160 and 135 thousand a second, 0.6.0 saved 147, 144 and 151, and with the four switches 162, 139 and 169. **So those runs show no gain in the top rate for single writes,** and a difference just below the top is not ruled out.

Between three regions, at 200,000 a second with shared signatures for 7 s, these are the medians in A, B and C:

| | runs |
|---|---|
| 0.5.0 | **120, 123, 201**; 128, 131, 273; 172, 171, 334\*; 1,176\*, 162, 336\* |
| 0.6.0 | **111, 115, 188**; 151\*, 121, 194; 187, 173, 398\*; 697\*, 124, 305\* |
| `ROUND=0` | 113, 119, 188; 190\*, 218, 194; 148\*, 124, 206 |
| `OLDWIN` | 121, 124, 191; 209\*, 116, 196; 148\*, 120, 187 |

A star marks a generator that itself ran over 250 ms late. Only the pair in bold was undisturbed, and there 0.6.0 was the quicker, with a p99 of 217 against 257.
The hosts moved one build by more than the difference that was in question, so **the regions are not settled.** Where it kept up on a quiet leader, 0.6.0 took 3.7 cores there against 4.2.
Five more trials, three of them 0.5.0's, saved only 101 to 178 thousand a second, while the host took 40 to 55% of the leader's machine.

## Twelve machines: the ordered goroutine's processor

A process may lower its own threads, and choose their cores, without a privilege. `LOCK` gives the pipeline's goroutine a thread of its own, and the rest build on that. All nodes had the same switches.
Each cell has three runs of 5 s, in thousands of writes saved a second. The last column is that thread's share of the time with single writes, by the kernel's count.

| | single, 220,000 offered | p50 there | single, 240,000 offered | batches of 64, 750,000 offered | runs; waits for a core |
|---|---|---|---|---|---|
| 0.6.0 | 211, 210, 223 | 223, 227, 194 | 179, 165, 170 | 488, 457 | |
| `LOCK` | 180, 211, 218 | 442, 208, 211 | | | 48%; 31% |
| and the others at `NICE=10` | 199, 220, 227 | 310, 91, 165 | 176, 197, 176 | 491, 452, 468 | 50%; 13% |
| and in a rush only that thread takes the turn, `POST` | | | 178, 193, 182 | 466, 435 | 52%; 12% |
| and the desk's work is moved, `ERRAND` | | | **196, 209, 184** | | 52%; 15% |
| and a core to itself, `CORE=1` | | | 187, 192, 189 | | 57%; 14% |
| `LOCK` and `CORE=1`, with `POST` in batches | 205, 231, 224 | 210, 169, 192 | | 366 (the host took 23%), 485 | 55%; 17% |
| `ERRAND` alone | | | 171, 203, 177 | | |
| six threads, `THREADS=6` | 207, 214, 214 | 241, 206, 201 | | 436, 458 | |
| `AWAY` | 199, 198, 185 | 258, 375, 387 | | 442, 416, 451 | |

In four trials with batches our script failed to move the lead, and they are left out of the table. They gave 433 (0.6.0), 536 (`POST`), 425 (`CORE=1`) and 476 (`THREADS=6`).

- **We guessed that priority would turn the waiting into work, and it mostly did not.** With `NICE` and `POST` the turn is still held 91 to 96% of the time, while its thread runs for 52% and waits for a core for 12%. For the other 28% it sleeps.
  `ERRAND` brought the turn down to 77–80%, so half of that sleep is probably at the desk's lock, whose holder is now a lowered thread. In batches it sleeps for 18%, probably on the digest's and the tree's helpers; we took no trace.
- With the turn at 79% the leader's machine is 82% busy, so its cores are the next limit for single writes. The process takes about 25 µs a write, and the tunnel and kernel 1.5 cores. At those costs 8 cores end near 250,000.
- `AWAY` frees the leader, whose turn falls to 65%, and lowers the rate. Clients then depend on followers that the hosts were starving, so quiet machines may answer otherwise, as [one earlier run did](../decisions/a-full-leader.md). At the peak it costs over a quarter more CPU.
- **More offered gave less saved:** 215 thousand at 220,000, and 171 at 240,000, where writes timed out after 3 s. These ran ten minutes apart, and the second build also had `POST` and `ERRAND` in it, switched off. So the machines or the build may be the cause, and not the overload. Alternate those two rates next.

## What to build next

1. Rounds of 3 ms, if 2 ms of the main figure are worth 6% of CPU. Measure shared signatures first, since the CPU goal there is missed already.
2. `LOCK`, `NICE` and `ERRAND` together, once a run of 60 s on quiet machines confirms the 15%. They cost nothing at the peak. But a process cannot raise its threads again, and a lowered node gives way to other programs in its scheduling group, so test it beside one.
3. Not fewer threads, nor a core of its own on top of `NICE`. For batches, find what the turn sleeps on before splitting it.
