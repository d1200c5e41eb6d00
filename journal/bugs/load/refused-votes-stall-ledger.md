# One request of refused votes stalled every leader that it met

**Found by** an independent test of the gateway and the SDK, by a model.

**How it showed.** One request of 1,000 votes on a closed proposal of 64 KB raised the term by 5, and 67 of 75 other writes waited over 2 s.

**Cause, fix, tests and cost** are those of [the denied votes](denied-votes-stall.md). The case now gives a longest wait of 0.05 s, and no election.
