# Three seeds of bad lines are late under version 6

**Found by** the simulator's tests of bad lines, when new ledgers moved to version 6. A model traced them. All figures are from the simulator, and none of this has run on real packets.

**Version 6 only shifts the random draws.** The three waits come from rules that 0.5.0 has too, and no rule of the clocks takes part in them. They belong to `bad-line-left-late` and `too-narrow-stall`.

## 6.03 s: two prompt pongs undo a trial

Seed 4 loses 70% of the packets that leave the leader's region. The leader is n1, and n2, n3, n5 and n6 are the far voters, all of whom a quorum without it needs.

| seconds from the fault | what happens |
|---|---|
| 0.25 | The leader stops taking writes, with 96 KB uncommitted. It asks for no trial, since its links have delivered nothing, and so it has no rate to beat. |
| 0.85 | All four find it late, and n2 begins a decisive trial unasked. |
| 1.30 | The first entries are acknowledged, and the leader asks n2 for a trial. The onset has just passed, so this one must be passed twice. |
| 1.30, 1.39 | One ping of n5, and then one of n2, is answered in time. **Each takes back its word that the leader is late,** though heartbeats still say that commits are overdue. |
| 1.39 | n2 passes its trial, but no quorum is left to oust the leader. |
| 1.45 | The leader counts that pass as the first of two, and waits 3 s. It has called itself excused since 1.25, so no follower tries again. |
| 1.45 to 5.4 | The links run near their least rate, 25 KB/s. A few entries commit now and then, so the rule for stuck entries does not apply. |
| 5.34 | n2 passes the second trial, and the leader resigns. n3 leads at 6.10. |

So followers judge the leader by its last pong, and not by its commits. Seed 2 (2.37 s) is a milder case: its trial passes at 1.49 s, and the leader is ousted only at 1.86 s.

## 2.37 s: the links fall to their least rate

Seed 4 loses 28% both ways. n2 passes a decisive trial at 1.56 s, but the leader has just caught up, and stays. Between 1.95 and 2.4 s the pacers of both far regions' links cut to 25 KB/s, though the pipes are wide.
Commit stands still from 2.8 to 4.6 s, until one link has climbed back. The onset is past and the leader is excused, and no second trial is asked for. Which of the pacer's rules made those cuts was not traced.

## 2.65 s: the leader takes too much

Seed 9 narrows all pipes to 1 Mbit/s, with a queue of 200 ms and 1% lost. The pacers keep their starting limit for over 0.4 s, and the leader takes writes until an entry has waited a round trip and 400 ms.
By then 185 KB are uncommitted, which is 1.5 s of the whole pipe. Nothing commits for 0.7 s after the queue overflows, and the rest drains at about 85 KB/s. No other leader would do better.

## Is it version 6?

On a sound line both versions send the same kinds of message in those seconds, and their counts are within 2%.

| fault | seeds | version 5: past 2 s | median, s | worst, s | version 6: past 2 s | median, s | worst, s |
|---|---|---|---|---|---|---|---|
| 70% on the way out, for 8 s | 120 | 29 | 1.75 | 7.82 | 46 | 1.87 | 7.79 |
| the same for 4 s, on new seeds, with its start spread over a second | 200 | 71 | 1.85 | 3.93 | 72 | 1.85 | 3.97 |
| all pipes as in seed 9 | 60 | 2 | 1.47 | 2.28 | 1 | 1.43 | 2.27 |

The first row looked like a real difference, so we ran the second, which shows none. The first holds the seeds that had raised the doubt, and its fault always starts at one moment of the pings' cycle.
In it, 9 and 16 runs waited over 5 s. A wait of 7.8 s is nearly the whole fault, so it is no upper limit.

## What was tried

With 70% lost on the way out, under version 6:

| change | seeds | past 2 s | median, s | worst, s |
|---|---|---|---|---|
| none | 30 | 12 | 1.89 | 7.79 |
| The leader asks for a trial even if nothing has been delivered. | 30 | 7 | 1.83 | 6.30 |
| An overdue commit makes the leader late, whatever its pongs do. | 30 | 2 | 1.61 | 3.60 |
| **A. After one late pong, it stays late until commits are no longer overdue.** | 30 | 2 | 1.76 | 3.68 |
| none | 120 | 46 | 1.87 | 7.79 |
| A | 120 | 11 | 1.71 | 3.68 |

We preferred A to the row above it, since it still needs a sign that the leader's own line is at fault. It cost no election in 150 seeds with two strains, or in 60 on narrow pipes.
With A all four cases of bad lines meet their tests' earlier limits. But it does nothing for narrow pipes. Seed 9 passes only because the draws shift again, and seed 11 then waits 2.10 s. With two strains, seed 97 waits 2.66 s. Both fail their tests.

**B. The leader stops taking writes when an entry has waited a round trip and 200 ms,** in place of 400 ms. On pipes as in seed 9, A and B together bring the worst of 60 seeds from 2.27 to 1.69 s, and the median from 1.43 to 1.25 s.
The seeds with one strain and those of bad lines then meet their earlier limits.

**Neither went in as it stood.** A alone failed two tests. B acts on every write between regions, and leaves only 50 ms above the queue that the leader aims for, so at the peak it might turn writes away.

## The fix

A is now part of [the one rule for late answers](../../decisions/judged-by-answers.md).

In place of B, the leader goes by progress. Once an entry has queued for 150 ms, it takes nothing while the acks' present rate would need over a round trip and 400 ms for what is under way.
A steady queue at the peak drains at the rate at which it fills, so there the limit is as before. On pipes as in seed 9, with or without loss, 150 new seeds had a median of 1.05 s and a worst wait of 1.88 s.

The three seeds have lost their excuses, and so have the seeds with two strains.
