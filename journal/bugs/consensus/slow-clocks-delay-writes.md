# Slow clocks on most of the voters that were left delayed a change of leader

**Found by.** A story in the simulator, written by a model while it was fixing ledger time.

**How it showed.** Two of five voters had clocks an hour slow. The leader and one more died, and no write committed for 5.68 s.

**Cause.** The new leader had inherited entries that the slow voters lacked. A follower judges a date by its own clock and the median of those that it hears,
and with two good clocks gone both were slow. So they refused entries that they would have taken a moment before, until the 5 s for an inherited entry were over.

**Fix.** An inherited entry is also judged by the clocks of the follower's last commit, counted on by its monotonic clock. At a start the date of its log stands in for
that. Neither follows from the leader's word, so a leader cannot walk ledger time ahead by steps.

**Wrong guesses and failed attempts.** None was run. Allowing 10 minutes past the log's date would have let each election move ledger time by that much.

**Test.** `TestABareMajorityWithMostlySlowClocksElectsInTime` and `TestVotersThatStartWithSlowClocksTakeAnInheritedTailInTime`.

**Cost.** None. The 5 s remain [where the log is old too](slow-clocks-and-old-log.md).
