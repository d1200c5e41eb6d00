# Three voters of four commit nothing after a power cut if two have slow clocks (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** an independent test of the core on real processes, by a model.

**How it shows.** All four voters lose power while only the leader holds one write. Three come back, two of them an hour slow. Nothing is saved until a clock is set or the fourth is up. 0.4.0 went on at once.

**Cause.** It is the cost of [the fix for a liar that ratchets ledger time](core6-liar-ratchets-time.md). The leader can never drop an entry that it has inherited. The two followers find its date an hour too late, and no second clock or holder bears it out.

**What was weighed.** These were argued through, and not built.

- *Let the followers go by their own certified log, which is only a second older.* That is the old rule. A liar then moves time on by nine minutes for each restart.
- *Do so only if that log is far past both followers' clocks, which shows that they are slow.* The same two voters see the same bytes if the leader lies and has put the log ahead already, so the ratchet is back for as long as they are slow. It is also back on any ledger whose time has once leapt.
- *Let the leader drop the entry, since half of the set lacks it.* One of the two may be the liar, and may have signed it with the leader and the fourth voter. That loses a saved write.

Each turns a halt that an operator can end into a wrong answer that nobody can take back, so the halt stays. That is no proof that no fix exists: the members' clocks might serve as the second witness, which is untried.

**Test.** `TestHalfAnEvenSetStartsWithSlowClocks` is an expected failure.
