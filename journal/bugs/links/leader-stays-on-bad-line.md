# A leader stays on a line that loses most of its packets (open)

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

**None of these rules is in 0.4.0.** The last works in the simulator, but came too late for the final checks. The hard part is to tell a bad line from a policer within half a second. The waits are of 12 seeds with seven voters and 70% lost.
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

**Test.** `TestALeadersBadLineHoldsNoWriteUp` holds 28% to the bound, and expects 70% to fail.
