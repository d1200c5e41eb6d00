# Two relays in a row missed a needed voter

**Found by** seed 82000000 of `TestRandomCuts`, one of 2,500. The first write after the cuts took 2.09 s.

**Cause.** The new leader needed a voter that neither of its two neighbours reached. It waited 0.4 s for each of them as relay before it fed that voter itself.

**Fix.** What a relay has failed to pass on now goes directly at once. That costs one more copy of those entries between regions. Later entries still try the next relay.

**Test.** `TestAVoterThatARelayHasMissedIsSentThoseEntriesDirectly`.
