# A waybill to order inside an envelope was issued

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** Inside `data`, a sea waybill with `isToOrder` true was issued, where the same document alone is refused.

**Cause.** A regression of [envelope-gets-wrong-kind](envelope-gets-wrong-kind.md). `isToOrder` was read after the check.

**Fix.** It is read before.

**Test.** `TestTermsAreReadWithOrWithoutANumber`, and the find's script.

**Cost.** None.
