# `propose file` refused a card that the ledger had proved

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An action copied from an earlier proposal was refused, since a proposal holds its cards without their proofs. A file with the proof worked.

**Cause.** The command's preview looked only at the card.

**Fix.** It also reads whether the ledger has the proof.

**Test.** `TestACardThatTheLedgerHasProvedNeedsNoProofInTheFile`.

**Cost.** One read for each card without a proof.
