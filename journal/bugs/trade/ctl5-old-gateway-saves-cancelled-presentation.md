# A client of 0.4.0 saved the retry of a cancelled presentation

**Found by.** An independent test of [the earlier fix](trade4-cancelled-presentation-filed-again.md), with a gateway of 0.4.0 under version 5, by a model.

**How it showed.** A presentation was filed and cancelled. The demand was lifted, and the bill endorsed. The retry, with the same `Idempotency-Key`, drew on the credit.

**Cause.** The retry names the bill's new version, so the rules saw a write that was never filed. Only a client of 0.5.0 looks for the earlier filing.

**Fix.** Under version 5 the filing of a presentation or certification leaves a second row. Its key is a hash of the write without the bills' versions and the claim. While that row exists, no key can save such a write alone.
The old gateway now files the retry, and a checker decides.

**A failed attempt.** My first form passed all tests of the rules and the state, and crashed every real node at the first filing. A node fetches a write's rows beforehand, and I had listed the new row for the event but not for its filing. The find's script showed it.

**What remained.** A filing from before version 5 has no such row, which was [fixed later](call-cancelled-before-version-5.md). The rules cannot search as the client does: they do not know which versions the caller left out, and the search has no bound.
Nor can the vote add the rows, since a write reads only rows that it can name. It takes a client of 0.4.0 for a presentation, and any client for a certification.

**Test.** `TestACancelledCallStaysSoOnceItsBillHasChanged`, whose first case was an expected failure. The script and its control hold.

**Cost.** One more row is read for each presentation and certification, and written for each filing of one.
