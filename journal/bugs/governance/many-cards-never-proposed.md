# A valid proposal with 120 cards or more could never be made

**Found by** an independent review of recent fixes, by a model. It came with [the proofs of cards](unshown-writer-key.md).

**How it showed.** On three nodes, proposing 150 members ended with "bank1 has made 120 proposals and changes of keys or addresses in this minute".

**Cause.** Each proof counted as one of the member's 120 changes a minute, and every try wrote all proofs again from the first. They also went one at a time, so a distant proposer ran out of time.

**Fix.** Proofs do not count, since the leader now [charges for their work](../load/denied-votes-stall.md). The SDK sends them together. Under version 3 the count is no part of `apply`, and earlier versions save no proof.

**Test.** `TestAProposalMayHaveMoreCardsThanAMemberHasChangesInAMinute`.

**Cost.** None.
