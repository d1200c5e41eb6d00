# One late answer to a ping halted writes while the lead was passed

**Found by.** The simulator: seed 40399524 of `TestInRegions`, on 0.2.0.

**How it showed.** The first write after the faults took 2.8 s.

**Cause.** The leader stops taking writes for a round trip to its heir. It took that from the last ping's answer, which had been seconds
late, and then the word to stand was lost.

**Fix.** That round trip counts for 1 s at most.

**Test.** `TestOneLateAnswerDoesNotHaltWritesForAnHeir`. The seed takes another path on today's code, so it was also run on 0.2.0 with this
change, where it passes.

**Cost.** None.
