# A leader stays on a line that loses most of its packets

**Found by** [a review of the fault tests](../../checks/fault-tests-of-0.4.0.md#the-changes-since-9fb2bc5), by a model. [Datagrams](../../decisions/datagrams.md) had removed the leader's rule for a bad line, and its test.

**How it shows.** In the simulator, the pipes of the leader's region lose packets both ways for 8 s, under about 2.5 Mbit/s of entries. The other two regions are a sound majority.
Each row has six seeds with three voters and six with seven. It has not been tried on real packets, or with the removed rule.

| lost | longest wait of a write that was taken, s | longest time with none saved, s | seeds past 2 s | seeds in which the leader stayed |
|---|---|---|---|---|
| 20% | 1.0 | 0.9 | 0 | 11 |
| 28% | 1.0 | 1.0 | 0 | 8 |
| 40% | 1.8 | 1.0 | 0 | 1 |
| 50% | 2.2 | 1.4 | 1 | 2 |
| 70% | 7.9 | 6.4 | 9 | 3 |

**Cause.** A link calls such a path crowded, so the leader waits four times as long for its entries. That left only the trial of another voter's links, which passed after 1.1 to 1.6 s.
By then the leader had dropped its request, since the far voters were too often unheard to count as a late quorum.

## What was tried

**None of these rules was kept.** The last worked in the simulator, but came too late for 0.4.0. The hard part is to tell a bad line from a policer within half a second. The waits are of 12 seeds with seven voters and 70% lost.
The elections are of the first 30 seeds on narrow, lossy and policed lines.

| a link is lossy if | the leader resigns if | worst wait, s | needless elections |
|---|---|---|---|
| (no rule) | | 7.9 | |
| (such a link does not count as crowded) | | It stayed in 3 seeds. | |
| The pacer finds over 40% lost for 250 ms after a cut. | A quorum's links are lossy. | 2.9 | not run |
| 8 of the last 16 datagrams since a cut are lost. | The same. | 2.3 | not run |
| The same. | One link is, and a quorum's entries are late. | 2.0 | 5, all on policers |
| 8 of 32 are missing on the way back too. | The same. | 2.0 | None. But one of three runs of `policed` on real packets had two, 7 and 10 s into a spell, at a load average of 100. |
| **16 of 32 are.** | **The same, in the first second of the trouble.** | under 2 in the test's six seeds | None in the first 15 seeds, or in two runs of `policed`. |

With the last rule the leader resigns after 0.6 s at the soonest. Its word is mostly lost, so the far voters need up to 0.5 s more to find it silent. That leaves little slack.
A line that loses packets one way only, or that passes no datagrams, is still left to the trial and to the rule for stuck entries. Those cases were not run, and nor was a bad line on real packets.

[One progress timer](../../decisions/one-progress-timer.md) brought the worst of 24 seeds to 2.4 s, and caused needless elections.

## The fix

The followers go by the result, and the trial shows whether another voter would do better. No rule counts lost packets, so none has to tell a bad line from a policer.

- A heartbeat says when a commit is 200 ms later than the round trip to a majority explains. Heartbeats overtake a stalled lane.
- A follower that has heard so, and whose own ping to the leader is late, tells the others that the leader is late. It used to need a late message to *arrive* for that. A quorum of such voters starts the trial, as before.
- The voter that passes ousts the leader if commits are still overdue, and the quorum has found it late for 500 ms. The trial goes on though the leader is silent for a moment, or has since declared itself excused.

| with 70% lost, and a fault of 5 s | seeds past 2 s | median, s | worst, s |
|---|---|---|---|
| before | 17 of 24 | 4.65 | 4.99 |
| these rules | 4 of 24 | 1.73 | 2.09 |
| and one voter's word that the leader is late serves the others, since the last of four heard it up to 1 s after the fault | 0 of 36 | 1.68 | 1.96 |
| the final code, on new seeds | 0 of 60 | 1.66 | 1.89 |

The first form cost an election when all routes grew by 110 ms. Late followers ping often, so they soon took the longer routes for usual. A follower whose other links are slower too now does not count an overdue commit.

**What it costs.** More trials on paths that are bad for all. Nodes of 0.4.0 neither send nor read the heartbeat's new bit, so a leader of that release stays as before.

**What remained** was `bad-line-left-late`, which [a later rule](../../decisions/judged-by-answers.md) closes. Noticing takes about 0.6 s, the trial 0.54 s, and the election and a commit 0.55 s, so there is little slack. With half lost, 1 seed of 24 waited 2.07 s.
With 70% lost only on the way out, 2 of 12 waited up to 2.28 s. The fault suite cannot make one region's line bad, so **none of this has run on real packets.**

**The tail is longer than those six seeds showed.** The clock entry of version 6 shifted the simulator's random draws, and the same seeds then failed. The code from before that change has the same tail on more seeds.
[The traces](tails-of-bad-lines.md) give the causes, and a larger comparison that shows no difference between the versions.

| lost | seeds | before, past 2 s | worst, s | after, past 2 s | worst, s |
|---|---|---|---|---|---|
| 28% both ways | 150 | 1 | 2.5 | 1 | 2.4 |
| 70% on the way out | 30 | 6 | 7.8 | 12 | 7.8 |

**Tests.** `TestALeadersBadLineHoldsNoWriteUp` holds 28%, 50% and 70% to the bound, and `TestALeadersLineThatIsBadOneWayHoldsNoWriteUp` 70% on the way out.
