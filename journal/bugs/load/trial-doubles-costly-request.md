# A costly request with many "not now" takes twice as long (open)

**Found by** an independent test of [the fix for a trial's turn](trial-uses-up-turn.md), by a model.

**How it shows.** 500 pairs of a "not now" and a write over a record of 64 KB take 2.4 to 3.3 s on loopback, against 1.1 to 1.4 s with the denials last. No write fails. Before that fix 450 timed out.

**Cause.** Each valid write is run twice, and a trial has half a turn, which is 39 such writes.

**What was tried.** Only that fix. A longer trial would hold up the other members' writes.

**Test.** `TestATrialThatIsTooLongForItsTurnTellsWhatItHasFound` expects `costly-request-with-denials` to fail, and still demands at most 8 round trips.
