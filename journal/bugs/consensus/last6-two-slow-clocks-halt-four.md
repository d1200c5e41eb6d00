# After a power cut, three voters of four commit nothing if two clocks are slow (open)

**Found by** an independent test of [the fix for a liar's dates](core6-liar-ratchets-time.md), by a model. That fix caused it, and 0.4.0 saves the write at once.

**How it showed.** Only the leader held a write when the power failed. It came back with two followers whose clocks were an hour slow. No write was saved in 25 s. With one slow clock, or the fourth voter, all was well.

**Cause.** A follower trusts its log's date only as far as a second member's voter bears it out, and that one is slow too.

**Why it stays.** The old bug gave wrong answers for good, and this one ends when a clock is set. The followers could take a date that is only seconds past their last certified one. That would give a liar those seconds at each restart, and has not been tried.

**Test.** `TestHalfAnEvenSetStartsWithSlowClocks` is expected to fail.
