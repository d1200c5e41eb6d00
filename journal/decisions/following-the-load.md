# Following the load

**The problem.** At 25,000 writes a second twelve voters made 490 rounds a second, and each round costs every voter two syncs and a signature. At the top rate, fixed windows stopped the leader with cores idle.
And every write looked for a filed instruction, which is two hashes and a row that is sought in every table.

## Method

Each change had a switch in a build for experiments. *The pair* is a leader and one follower with 8 threads each on a quiet virtual machine (Zen 3), saturated for 2 s with batches of 64; each cell has two runs.
*The peak* is twelve voters on that machine at 25,000 writes a second with shared signatures, for 3 or 4 s, on two hosts. Runs this short resolve about 5% of CPU and 10% of the rate. No answer was wrong.

| each row adds to the last | the pair: thousands a second | its follower's µs | the peak: all nodes' µs | p50; p99, ms |
|---|---|---|---|---|
| before | 504, 559 | 10.7, 9.7 | 334, 308 | 6.2, 5.7; 10.8, 9.2 |
| only filers look for filings | 621, 698 | 8.3, 8.0 | 335, 292 | 6.4, 5.6; 10.9, 8.4 |
| rounds of up to 4 ms | 648, 698 | 8.7, 8.0 | | |
| windows by the rate | 710, 685 | 8.4, 7.4 | 278 | 7.5; 12.2 |
| rounds of up to 5 ms, as kept | | | 250, 226 | 7.8, 7.4; 12.2, 11.5 |

## Only filers look for filings

The state keeps the set of members in whose names a filing exists. It reads one row for each at a start, and adds to the set as filings are applied. A sketch holds only if the set is still the one that it was made with.
The rules get the same answer as before, so no version of them changed. A member that has ever filed pays as before, so **a network in which all use dual control gains nothing.**
The first form [stopped followers](../bugs/trade/a-first-filing-stopped-followers.md): a filing also puts the row that other writes only read.

## Rounds

A round lasts a millisecond for each thousand requests a second, from 2 ms up to 5. Requests count, and not writes, so that a caller who sends large requests in turn is not held. A lone write is sealed at once, as before.

| not kept | all nodes' µs | p99, ms |
|---|---|---|
| 6 ms | 220 against 226 | 12.4 against 11.5 |
| 4 ms, and nothing shown ahead of the root entry | 261 against 278 | 12.4 against 12.2 |
| 5 ms, likewise | 251 against 250 | 13.2 against 12.2 |

Rounds of 8 ms in a rush, together with the early preparing below, gave 555 and 769 thousand a second, which says nothing.

Against 0.5.0, in three pairs of 10 s at `07e4a34c`, the CPU was 269, 255 and 273 µs against 403, 333 and 333, and the p99 12.5, 11.9 and 13.1 ms against 15.1, 10.5 and 9.8. That is 0.81 by the medians, so **the goal of 0.75 is missed**.
In three earlier pairs the host was busy for two, and the quiet one gave 260 against 376 with equal p99s. Beside a flood, that pair gave the others a p99 of 24 ms against 20.

## Windows

A line's window at the entry node is now at least what the leader has judged of it in a round trip and 40 ms. What it may have unapplied grows with what the *other* members have uncommitted, so a flood beside quiet members keeps its 512.
The gain in rate is within the noise. The leader's turn went from 85–91% busy to 95–98%, so windows no longer stop it first.

In a rush a worker now prepares 256 writes together, and the digest takes shares of 128. On [twelve machines](../measurements/twelve-machines.md#the-fourth-question) that gave 406 against 348 thousand in batches, and 138 against 132 for single writes, in one run each.

## What failed

| idea | result |
|---|---|
| Followers prepare queued appends side by side | 672 and 684 thousand against 710 and 685 |
| Followers split an append into more shares | 627 and 693 |
| In a rush, another goroutine tells the leader's own desk of commits and verdicts | The desk and its lock take a sixth of the turn with single writes. Yet twelve machines gave 141 thousand with it, in a run that started late, and 168 without. Committed, and reverted. |

## What stops the leader now, and what to try

On twelve machines the turn is held 92 to 100% of the time, but its goroutine is on a processor for only 52 to 63%. By a trace of 2 s with single writes, Go has it running for 78%, queued after a preemption for 6%, and at the desk's lock for 7%.
The rest of the gap is the kernel's: the leader's threads ran for 9.9 s and waited 7.4 s for a core, though 1.3 of 8 cores were idle. The tunnel took about 2.
The first two ideas below were [measured again, with one machine leading](../measurements/the-leaders-processor.md), and gained less.

- **Priority for the ordered goroutine.** On a locked thread at nice −15, batches reached 486 thousand, the most of any run, and single writes 141 on a machine that lost 15% of its time. Other machines led in those runs. It needs a privilege, or all other threads lowered, so it was not kept.
- **Fewer threads.** With 6 in place of 8, single writes gave 148 thousand with the turn at 78%, and batches 428. Both of these trials had the reverted change to the desk.
- **Splitting the ordered goroutine** was not built. Placing writes in the state is 54% of its time in batches. Making entries and the log is 11%, and consensus and sending 26%. So a split could give at most 1.8 times the serial rate, while the leader's machine is already 75 to 85% busy. The scheduling comes first.
- Within placing, no item passes a seventh of the turn: cache misses on the workspace 14%, adding versions 14%, rules run again 7%, checking sketches 5%.
