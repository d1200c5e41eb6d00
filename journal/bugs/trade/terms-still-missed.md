# A straight bill in an envelope still went to bearer

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** A document inside a list, or nested deeper than `data`, was issued blank though it was straight or named a consignee.

**Cause.** The fix of [straight-bill-goes-to-bearer](straight-bill-goes-to-bearer.md) looked in a list of four places.

**Fix.** If a document names no consignee or endorsee in those places, `doubtIn` reads all of it for a field that speaks against a blank
bill, in any spelling. Such a field gives no terms. It makes the caller give them.

**Test.** `TestTermsInAnyEnvelopeAreADoubt` and `TestADocumentInAnEnvelopeGoesToNoBearerUnasked`.

**Cost.** One more pass over such a document. A bill that is meant to be blank, and has such a field, needs `--blank`.

**Options and wrong turns.** Taking the terms from any depth would give a master bill the consignee of a house bill inside it, and refusing
a conflict would leave no way to issue it.
