# A plan cannot pool the base of an earlier recovery (open)

**Found by** an independent test of [the fix for plans that drop an order](rcv6-plan-drops-installed-order-silently.md), by a model.

**How it showed.** The only copy of 500 saved writes was the first recovery's file `base`, which every member has. The signers' objection names that file, and `recover plan` refuses it as no sound receipt.

**Cause.** The pool has no kind of source for a base.

**Why it is open.** No fix has been tried, for lack of time.

**Test.** `TestAPlanFromTheBaseOfAnEarlierOne` is expected to fail.
