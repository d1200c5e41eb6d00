# A new ledger's first date rested on its leader's word

**Found by** seed 7031617 of `TestSeeds`, one of 45,000. The first write after the faults took 5.1 s.

**Cause.** Until a log has its first clock entry, it is dated as under version 5. A new ledger's first leader dated its first root entry so, and died with nothing committed. All clocks then went back 20 years.
The one other voter refused that inherited entry until version 5's patience of 5 s had run out.

**Fix.** Under version 6, a ledger that has no real date yet gets its first from the first clock entry. Until then its root entries keep the genesis's time, and its leader takes no write. That costs one round trip, once. A leader that gets no signed readings goes on as before, a second after it first knew a majority's clocks.

**A wrong first form** also kept the time that nodes tell their clients at zero. Clients would have signed requests that had already expired.

**Test.** `TestANewLedgerWhoseClocksAllFallBackBeforeItsFirstCommit`, which failed without the fix.
