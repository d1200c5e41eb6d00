# A document that named its consignee by a number went to bearer unasked

**Found by** an independent test of the clients, by a model.

**How it showed.** `"consignee": 4711` was issued to order and blank, which any holder can surrender.

**Cause.** Any value but a text, an object or a list counted as naming nobody.

**Fix.** Only `null`, `false` and empty values name nobody.

**Test.** `TestTermsInAnyEnvelopeAreADoubt`.

**Cost.** Such a document needs a flag that gives its title, also if the number is 0.

**Without the fix.** A review by another model took it out, and the test failed. No test noticed if the party lost its number as a name. `TestTermsAreReadWithOrWithoutANumber` now does.
