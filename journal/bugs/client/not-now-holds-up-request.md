# Writes that were "not now" held up the rest of their request

**Found by** an independent test of the order of writes, by a model.

**How it showed.** A request has pairs of a write that is "not now" and a valid one on the same bill. Each pair took a round trip.

**Cause.** The leader's rule of order judged nothing after the first such pair.

**Fix.** The leader runs the rest of the request, undoes it, and names every write that was "not now" in that trial (state/lookahead.go). The client's second request is then saved whole.
A denial is given only if the real state gives the same rule, so no answer cites a state that has not come about. Other writes that the trial denies go again. [That can still take many round trips](../load/passed-over-for-a-state-to-come.md).

| the find's script, on three real nodes | before | after |
|---|---|---|
| SDK of 0.2.0, loopback, 30 pairs | 2.8 s | 8 ms |
| the same, 99 pairs | timed out | 13 ms |
| this SDK, 100 ms, 25 pairs | 2.7 s | 207 ms |
| the same, 99 pairs | timed out | 215 ms |

**Test.** `TestEveryNotNowOfARequestIsToldAtOnce` and `TestNoRuleIsNamedForAStateThatHasNotComeAbout`. `TestAWriteThatWaitsForANotNowGoesAgainAtOnce` now allows 99 pairs two round trips, and fails with the old leader.

**Cost.** The leader runs the rest of such a request twice, and its denied writes three times. That counts against the member's turn. A denial that only a leader makes, such as the guard's on a vote, is not
foreseen, and still costs a round trip if a valid write follows it.

**Options.** Judging only the writes that share no subject with one that is cut short needs no trial. But pairs on one key would still take a round trip each, and an honour changes bills that it does not name.
