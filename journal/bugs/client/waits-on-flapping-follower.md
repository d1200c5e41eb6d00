# One flapping follower held a bill's issue for 9 s

**Found by** an independent test of the SDK, by a model.

**How it showed.** After its nearest follower had been paused five times, a client's `IssueBill` took 8.7 s.

**Cause.** Each loss doubles a link's patience. Writes and linearizable reads leave a node that is mute meanwhile, and other reads did not.

**Fix.** Every read that names no node passes over a mute one, and leaves it. See also [late reads](reads-stay-on-hung-follower.md).

**Test.** `TestAStaleReadDoesNotWaitForAFollowerThatFlaps`.

**Cost.** None.
