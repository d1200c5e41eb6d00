# The bound on a dishonest leader's tail made honest leaders turn most writes away

**Found by** a reading of an expected failure's figure, by a model. [That bound](core6-liar-long-tail-halts.md) caused it, so no release had it.

**How it showed.** `refusals-after-failover` "failed as expected", but with a wait of 20 s, where 3 to 6 s was usual on those 8 cores. On crowded cores it had once not recovered at all, which I had put down to the crowd.
The whole simulator passed.

**Cause.** The fix changed what `checkpoint.bytes` means, from a running total to the bytes since the root entry before. `roomAhead` still subtracted it from the total.
So once any needed link was paced, the leader thought that its whole log was on the way, and had room only while nothing was.

**Wrong guess.** I blamed the client's new recall of writes. Runs of ten commits showed the true one.

**Fix.** A checkpoint keeps both figures. Two runs then waited 5.7 and 8.6 s, beside 5.3 and 11.9 s for ba674ce0, with four such runs on the machine.

**Where else.** No other code read that field.

**Test.** `TestALeaderKeepsANarrowLineBusy`. The leader took 42 requests with the bug, and takes 132 without.

**What it shows of the checks.** The scripts of late writes excuse any wait, so CI would have passed this.
