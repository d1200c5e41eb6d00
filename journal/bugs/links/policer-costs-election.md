# A policer costs elections

**Found by** a review of the pacer, by a model. The fault suite's `policed` now shows it on real packets.

**How it showed.** `regions --scenario policed --voters 5 --rate 1000` holds each pipe to 2 Mbit/s for 10 s, with no queue. Two such spells took the term from 1 to 8, and no write was saved for 4.5 and 5.3 s.

**Cause.** Losses with no queue are taken for a bad line, and a leader resigns if every majority needs one. Its heir meets the same policer. The pacer's cut for such losses stops
at 4 Mbit/s, and full packets look quick, so the pipe stays overfull. Later leaders then also resigned for entries that did not arrive.

Each attempt was also run against a line that is really bad: 28% lost at the leader alone for 4 s, at 500 writes/s. Each run had three cores, beside its control.

| attempt | the policer | the bad line: strikes with a write over 2 s, and the worst wait | mean time to resign |
|---|---|---|---|
| none | elections in 2 spells of 2 | 2 of 4, 3.1 s; 2 of 8, 2.5 s | 1.24 s |
| 1. Remove the rule. A leader leaves a line only after another voter's has passed the trial. | **No election in 2 spells, and no stall.** | 4 of 4, 4.3 s | |
| 2. The same, and losses start that trial at once. | not run | 7 of 8, 3.0 s | 1.54 s |
| 3. A change of design: the pacer cuts to what arrives at the first lossy round, with no floor, and a line is bad only if three more rounds lose packets. | Elections in 3 spells of 3, and a stall of 7.5 s. | 6 of 6, 3.2 s; no control beside it | 1.46 s |

The second gained nothing because the leader has mostly asked for the trial before its links call the line bad, and the trial takes 560 ms. The third presumably failed because
TCP's resends and the other links keep the policer dropping, whatever one link does.

None was kept. The first cures the policer, but trades that for the bound on a bad line. A trial that is 300 ms quicker would let the rule go.

**Test.** `TestAPolicerIsNotTakenForABadLine` is the expected failure `policer-costs-election`.

**With seven voters at 2,000 writes/s,** three more runs on a very crowded machine each cost an election too. In the logs that we read, the first leader was not moved by the rule for a bad line,
but by the trial of another voter's line, presumably because the policer lets its burst through. So removing that rule would not be enough.

## With datagrams

[Datagrams and a new pacer](../../decisions/datagrams.md) fixed it. A link now carries a bad line by itself, so the rule that took a policer for one is gone.
The tests are `TestNarrowLossyAndPolicedLinesCostNoElectionAndNoLateWrite` in the simulator, and `TestFullLinks` on real packets.
