# A proposer could give a newcomer a writer key of its own

**Found by** an independent test of the rules, by a model.

**How it showed.** A proposer replaced the writer key on a newcomer's card. Voters were shown just what the true card gives, and the proposer then transferred the newcomer's bill.

**Cause.** The description left out the writer key, and every key of a node. Nothing tied a card's writer key to its governance key.

**Fix.** Proposals and charters show every key. Both keys sign a new card. The commands and the SDK turn away an altered one, and from version 3 of `apply` a proposal is
"not now" until the card's proof is on the ledger (op 0x85), which `Propose` sees to.

The proof is a write of its own. Inside the proposal it would have given one call different bytes before and after the rise of version, and 0.2.0 would have
refused for good what version 3 saves. An auditor's card has one key, which is shown, so a proof would add nothing.

**Tests.** `TestEveryKeyThatIsGrantedIsShown`, `TestAProposerCannotPutItsOwnKeyOnACard`, `TestProofsStayOutOfWhatEarlierVersionsSave`.

**Cost.** A new op and row, and one more entry for each card. 0.2.0 cannot read a new member's card, and under version 3 a card of 0.2.0 must be made again.
A program that builds a proposal with `governance.Propose` must write `ProveCard` first. A proposer can still replace both keys, so voters must compare them with the holder.
