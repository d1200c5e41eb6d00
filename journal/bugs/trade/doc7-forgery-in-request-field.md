# A forgery inside a request's own field gets good title with no caveat (open)

**Found by** an independent test of [the fix for wrapped forgeries](cli7-wrapped-forgery-gets-good-title.md), by a model.

**Cause.** A plain request passes for the document inside, whatever its other fields hold. `verify` says that the rest is not proved, but `CheckTitle` drops that fact, so `bill show`, the gateway and the console do not.

**Not tried.** `CheckTitle` could carry the fact, or demand the document itself.

**Test.** `TestNoForgeryPassesInAFieldOfARequest` is an expected failure.
