# A large call is forwarded twice over a narrow link

**Found by** [an independent test of the timers](../../checks/timer-and-leader-fixes-tested.md), by a model. Calls of 1 MB over 6 Mbit/s took 2.5 and 3.3 s, against 1.7 and 2.0 s before.

**Cause.** [The wait for a verdict](timers-pass-the-bound.md) was cut from 2 s to 1.2 s, plus two round trips, and ignores the batch's size.
A megabyte needs 1.33 s on that link, so the entry node gives the copy up while it is still crossing, and sends another behind it.

**Fix.** The wait begins when the copy's last byte has left the link's queue. The desk counts the bytes that it has sent, and asks the link how many still wait.
A second copy could only have queued behind the first. A lane that stands still is the link's business, and a new link recalls every copy.

**Not taken.** A wait that grows with the batch's size guesses a rate, and makes a lost verdict on a large batch cost that much more on a wide link.

**What it does not see.** On a link that is one TCP connection, bytes in the kernel's buffer count as gone. They have the 1.2 s for themselves.

**Test.** `TestALargeBatchIsNotSentAgainWhileItCrossesANarrowLink`, whose link now reports its queue. The case has not been run again on real packets.
