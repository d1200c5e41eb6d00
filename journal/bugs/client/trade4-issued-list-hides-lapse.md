# The carrier's list showed a lapsed offer as one that still locked the bill

**Found by** an independent test of trade, by a model.

**Cause.** `Issued` decoded its rows itself, and so skipped the marks that the other lists get.

**Fix.** Every list goes through `pageOf`, which alone calls `decodeItem`.

**Test.** `TestAnOfferIsReadAsLapsedOnlyOnceAnEntryIsDatedPastIt`, which fails on 0.4.0.

**Cost.** None beyond that of [any read of a lapse](../consensus/core4-lapsed-offer-taken.md).
