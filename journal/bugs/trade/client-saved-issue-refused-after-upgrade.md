# An issue that 0.2.0 had saved could not be repeated

**Found by.** An independent test of the clients, by a model.

**How it showed.** JSON with `"isToOrder": false` and no number of its own was saved as to order by 0.2.0. No call of this release gave its
receipt and salt again.

**Cause.** A regression. The fix of [straight-bill-goes-to-bearer](straight-bill-goes-to-bearer.md) made such a bill straight, and no flag could ask for the old
write.

**Fix.** With no number beside it, `isToOrder` or the type gives way to a flag, as in 0.2.0. At first it gave no terms at all:
[envelope-gets-wrong-kind](envelope-gets-wrong-kind.md). It is a doubt, so the caller must name a party or
ask for a blank bill.

**Test.** `TestTermsAreReadWithOrWithoutANumber`, and the find's script.

**Cost.** The repeat of a blank issue needs `blank`. A document with no number and the status `VOIDED`, which 0.2.0 issued, is still
refused; the command of 0.2.0 gives its receipt.
