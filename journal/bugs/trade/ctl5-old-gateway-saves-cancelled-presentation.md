# A client of 0.4.0 can still save the retry of a cancelled presentation

This bug is open.

**Found by.** An independent test of [the earlier fix](trade4-cancelled-presentation-filed-again.md), with a gateway of 0.4.0 under version 5, by a model.

**How it showed.** A presentation was filed and cancelled. The demand was lifted, and the bill endorsed. The retry, with the same `Idempotency-Key`, drew on the credit.

**Cause.** The retry names the bill's new version, so the rules see a write that was never filed. Only a client of 0.5.0 looks for the earlier filing.

**Why it is open.** No fix has been tried, for lack of time. The rules cannot search as the client does, since they do not know which versions the caller left out, and the search has no bound.
They need a new kind of row, from a member's reference to its instruction. That would still miss what was filed before version 5.

**Test.** `TestACancelledPresentationStaysSoOnceItsBillHasChanged` is expected to fail.
