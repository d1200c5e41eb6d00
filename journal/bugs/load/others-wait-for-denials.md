# A write waited a round trip for each "not now" on other documents

**Found by** a model that read the account of [dependent denials](passed-over-for-a-state-to-come.md). It was shown by a test of the outbox, and not on real nodes.

**How it showed.** A valid write took 51 round trips behind 50 denials, with which it shared nothing but a signature.

**Cause.** The SDK gathers calls into one request. The leader cuts a request short at a "not now", and the SDK sent the whole rest again as one.

**Fix.** After a denial the rest goes in up to eight requests, which have no call, document, record or reference in common. No order is promised between such writes.
The write now takes two round trips, or three if each denial is a call of its own.

**A trap.** The parts keep their request's rank. A later write that waits for two of them must join neither, or two such writes could make the parts wait for each other.

**Tests.** `TestAWriteDoesNotWaitForTheDenialsOnOtherDocuments` failed on the old code. `TestAWriteThatWaitsForTwoPartsOfOneRequestJoinsNeither` guards the trap. The outbox's model of order passed 12,000 seeds.

**Cost.** Up to seven more signatures for a request that meets a "not now". The denials within one call still take a round trip each.
