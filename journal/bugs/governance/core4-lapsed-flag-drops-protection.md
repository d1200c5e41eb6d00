# Four voters became three without the flag that gives up the protection

**Found by.** An independent test of governance on the real programs of 0.4.0, by a model.

**How it showed.** The members passed `--add n5 --unprotected`, and n5 never started. `--retire n5,n4` then needed no flag, although it undid the only proposal that had one.

**Cause.** The rule demanded the flag only if both the set in force and the waiting target had the protection.

**Fix.** From version 5 it goes by the newest set that has begun, and applies to each proposal that changes the intended voters. A proposal that leaves them alone
needs no flag, or a waiting change would block all other business. Under version 4 the client's preview refuses the same, and the leader declines both the proposal and its deciding vote.

**Where else.** `NextSets` allows a weak interim set only on the way to a weak target, which now always has its own flag. A node's status goes by all of the current, next and intended sets.

**Test.** `TestGivingUpTheProtectionMustBeSaid` had asserted the fault, with the comment "it has been given up already". It now demands the flag until the transition.
It and `TestUnderVersion4TheLeaderKeepsTheProtectionInForce` fail on the old code.

**Cost.** To alter an unprotected change that still waits, a proposal needs the flag again.
