# A large call is forwarded twice over a narrow link (open)

**Found by** [an independent test of the timers](../../checks/timer-and-leader-fixes-tested.md), by a model. Calls of 1 MB over 6 Mbit/s took 2.5 and 3.3 s, against 1.7 and 2.0 s before.

**Cause.** [The wait for a verdict](timers-pass-the-bound.md) was cut from 2 s to 1.2 s, plus two round trips, and ignores the batch's size.
A megabyte needs 1.33 s on that link, so the entry node gives the copy up while it is still crossing, and sends another behind it.

**No fix has been tried.** The wait could grow by up to 0.8 s with the bytes in flight. A lost verdict would then break the bound again at high rates, so that needs runs at the peak and in the simulator.
The old wait would make every lost verdict cost 2.7 s between regions.

**Test.** `TestALargeBatchIsNotSentAgainWhileItCrossesANarrowLink` is expected to fail.
