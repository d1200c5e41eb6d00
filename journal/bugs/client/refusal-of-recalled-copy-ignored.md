# The refusal of a recalled copy was ignored

Seen in a fault run on narrow links ([narrow-links](../../decisions/narrow-links.md)).

**How it showed.** One write was refused after 0.5 s, and told so after 4.1 s.

**Cause.** Of a flight that had been sent again elsewhere, the client used only the receipts.

**Fix.** A rule's refusal ends the write, whichever copy it answers. "Not now", an expiry and a revoked key speak only of their own copy,
and still end nothing.

**Test.** `TestOnlyARefusalOfARecalledCopyEndsItsWrite`.

**Cost.** None.
