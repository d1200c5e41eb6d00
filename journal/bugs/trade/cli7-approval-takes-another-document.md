# An approval took another document for the filed one

**Found by** an independent test of the clients, by a model.

**How it showed.** The checker's copy of a credit said 90,000, and held the filed terms of 9,000,000 under `document`. `instruction approve --file` saved the credit.

**Cause.** The approval compared files by itself, and tried the inner document for any event and any wrapper. See [the wrapped forgery](cli7-wrapped-forgery-gets-good-title.md).

**Fix.** It does so only for a bill's issue and a plain request. Drafts, the gateway and salted receipts share that function.

**Test.** `TestOnlyAPlainRequestStandsForAFiledBill`, and the tester's script, which failed on the old code.

**Cost.** None beyond that of the forgery's fix.
