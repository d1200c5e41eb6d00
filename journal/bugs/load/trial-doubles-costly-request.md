# A costly request with many "not now" took twice as long

**Found by** an independent test of [the fix for a trial's turn](trial-uses-up-turn.md), by a model.

**How it showed.** 500 pairs of a "not now" and a write over a record of 64 KB took 2.4 to 3.3 s on loopback, against 1.1 to 1.4 s with the denials last. No write failed. Before that fix 450 timed out.

**Cause.** Each valid write was run twice, and a trial has half a turn, which was 39 such writes.

**Fix.** A turn is charged 8 ns for each changed byte, for what every node's digest and store will do with it. A trial was charged the same, though it is undone and no follower or store sees it.
It now pays 1 ns a byte, or the time that it really takes if that is more. So a trial reaches about 310 such writes, and still ends after 20 ms.

**Test.** `TestDenialsCostACostlyRequestOneRoundTrip` is the former expected failure, with the same limit. The run on real nodes that found it was not repeated.

**Cost.** A trial can change 20 MB of rows in the leader's memory before it is undone, where it could change 2.5.
