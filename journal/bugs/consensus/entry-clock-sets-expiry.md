# A follower gave its own clock for ledger time

**Found by** an independent test, by a model.

**How it showed.** Through a follower that was 20 hours fast, a write was saved 45 s after it was sent, and `Until` was 20 hours on.

**Cause.** `Core.Time` returned a follower's wall clock. Clients sign expiries by that. A leader that waited before a leap also told the time beyond it.

**Fix.** Every node tells the date that it would give an entry if it led.

**Tests.** `TestAFollowerTellsLedgerTimeAndNotItsOwn`, `TestNoNodeTellsOfALeapThatMayNotCome`.

**Cost.** A node that knows too few clocks tells an earlier time, so a write through it may expire and be signed again.

**Left.** The ledger sets no upper bound on an expiry, and a follower of 0.2.0 still tells its own clock.
