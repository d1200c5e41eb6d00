# A candidate changed its rank unseen, and split the vote

**Found by.** The simulator: seed 40130455 of `TestInRegions`, on 0.2.0.

**How it showed.** Two votes in a row were split, and the first write took 2.01 s.

**Cause.** Distance from the lost leader ranks campaigns for 1.5 s. That ended between a candidate's request for pre-votes and their
arrival, so it took itself for the best while its rival, going by the request, did too. The first split had another cause, which remains and
costs one round: a node that waits for a better rival, and one that waits for it, can stop waiting together.

**Fix.** A candidate keeps the rank with which it last asked.

**Test.** `TestCandidateKeepsTheRankThatItHasToldItsRivals`. The seed takes another path on today's code, so it was also run on 0.2.0 with
this change, where it passes.

**Cost.** None.
