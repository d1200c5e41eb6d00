# Every call hung while the profile's disk stalled

**Found by.** An independent test of the clients, by a model.

**How it showed.** A gateway with a timeout of 3 s answered nothing for the 16 s that its profile's volume was frozen.

**Cause.** A regression. The session is now stored before each answer, and that was done on the caller's goroutine with no bound.

**Fix.** One goroutine does the folder's work. Callers wait 2 s, and then go on with the client's own
session, as they do if the profile cannot be written.

**Test.** `TestAProfileThatHangsHoldsUpNoCallForLong`, and the find's script.

**Cost.** While the disk hangs, programs on one profile do not share their session. A timeout under 2 s can be overrun once.

**Options and wrong turns.** Failing the call would cost a saved write its receipt.
