# `propose loss --dry-run` accepted positions that do not exist

**Found by** an independent test of the commands, by a model. The ledger denied the proposal, but the dry run called it sound.

**Cause.** The preview knew the roster and not the ledger's size. **Fix.** `Roster.PreviewProposal` takes the size, and makes the ledger's own check.

**Test.** `TestThePreviewOfALossKnowsTheLedgersSize`. **Cost.** None.
