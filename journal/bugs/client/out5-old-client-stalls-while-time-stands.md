# A client of 0.4.0 could not write to existing rows while ledger time stood

**Found by** an independent test of the fixes to writes' outcomes, by a model. All nodes restarted with clocks 2 minutes slow, and the old command's puts on an existing record timed out one after another. No release had this bug.

**Cause.** A leader that has just started assumes a fence on every row, which expires 30 s after its last entry. While ledger time stands, a client of 0.4.0 never signs a later expiry.

**Fix and cost.** They are those of [the client that fenced itself off](out5-old-client-fences-itself-off.md).

**Test.** The restart in `TestNoFenceClosesASubjectToAClientThatDoesNotRenew`.
