# A write was told "not now" ahead of the one on which it builds

**Found by** an independent test of the core, by a model.

**How it showed.** On a ledger that began under version 1, one request had a "not now", a drawing that the leader declines, a second drawing with one of the same bills, and its withdrawal. The withdrawal was told that the drawing did not exist, and the drawing was then saved. The answer was true at its position, but out of order.

**Cause.** [The trial of a request's rest](../client/not-now-holds-up-request.md) had a judge of its own, which knew the rules but none of the leader's objections. So it saved the first drawing, and foresaw a state that could not come about. We had removed [one such case](passed-over-for-a-state-to-come.md), and not looked for others.

**Fix.** The second judge is gone. The trial calls `buildWrite`, as a real request does, on a copy of the outcomes and of the member's allowance.

**Not done.** Ending the trial at the first write that the leader might decline. That is as right, but each such write would cost a round trip.

**Test.** `TestATrialSavesNoWriteThatTheLeaderWouldDecline` failed before. `TestATrialUsesUpNoAllowance` fails if the allowance is not copied. The tester's script passes on three real nodes, under versions 1 and 3.

**Cost.** None but to a request that has a "not now".
