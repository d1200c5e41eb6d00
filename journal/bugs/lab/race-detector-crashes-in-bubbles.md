# The race detector crashes in tests that use a fake clock

**Who found it:** the project's CI, on a commit that had passed the same run shortly before.

**How it showed:** `go test -race ./client` died with a dump of registers. Its address was in the detector's `SlotLock`, which read a
slot that was nil. The first run to reproduce it died too, in another test and at another address.

**Cause:** a bug in Go 1.26 (golang/go#78156), and none of the product's. `timer.unlockAndRun` gives each processor a context of the detector, but
all timers of a `synctest` bubble share one. A timer that is already due runs on the thread that sets or reads it, so two threads
can use that context at once. The damage shows later, anywhere.

**Attempts that failed:** we had met it twice ([the client](../../decisions/client-failover.md), [turns](../load/receipt-fetches-stall-ledger.md)), and
each time removed the one timer that we blamed. That left every other: the fake's dial with no delay, a rest with no time left, a ticker
that is read late. No list of such timers stays whole.

**Fix:** `internal/lab/bubble` gives a bubble one thread under the detector. A timer runs on the system stack and is not preempted, so two cannot overlap.
The linter refuses `synctest.Test` anywhere else. Without `-race` the same tests still use every core.

**Test:** `TestTimersThatAreDueAtOnceAllFire`, under `-race` on 4 cores. It crashed in 20 runs of 20 without the fix, and in 0 of 20 with it.

**Cost:** none to the product. Under the detector, these tests see fewer interleavings, and [the client has only one signer in them](../../checks/fault-tests-reviewed.md#one-thread-for-a-bubble).
