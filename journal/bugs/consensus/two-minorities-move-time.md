# Two minorities of clocks carried ledger time off

**Found by** an independent test, by a model that followed leads in the code.

**How it showed.** Two voters of five, with clocks 20 hours fast, were replaced by two more such. Receipts were then dated 20 hours ahead, for good.

**Cause.** `compareClocks` took one median over both sets of the transition, where the wrong clocks were four of seven.

**Fix.** Each set has its own medians, and the earlier counts, for the leader's date and for the followers' check.

**Test.** `TestAMinorityOfEachSetDoesNotMoveTime`.

**Cost.** During a transition ledger time stands still if either set's median is slow.
