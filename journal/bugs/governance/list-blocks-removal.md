# A member could make `vote` fail for everyone on the proposal that removes it

**Found by** an independent test of the rules, by a model.

**How it showed.** A bank grew 400 of its bills to 11 KB. `vote`, `proposal ID` and `list` then ended with "these rows have more than 4194304 bytes".

**Cause.** The vote read the member's holdings with all their rows, and ended on any error.

**Fix.** The List call, which came with [another fix](../back-office/list-too-large.md), gives a shorter page. But the member could still make the read slow. So holdings are now counted from the index alone, in a quarter of the call's time, and a failure is only a sentence in the briefing.
A no, or a vote with `--anyway`, reads neither holdings nor nodes.

**Test.** `TestAProposalIsShownThoughTheHoldingsCannotBeRead`, and the first case.

**Cost.** A no and `--anyway` print no cautions; `proposal ID` has them.

**Left.** `propose --ref` still reads all proposals, which any member can make many and large. Without `--ref` it does not.
