# Before version 3, feeds left out events of a member's own bills

**Found by** the project's own records, and left open by [the fix for version 3](certify-missing-from-holders-feed.md).

**How it showed.** Under versions 1 and 2, an endorsee's feed lacked transfers, pledges and presentations of its bill, and a holder's lacked others' notes.

**Cause.** Such an event does not name the member, and those versions leave no row that does.

**Fix.** `trade.Witness` works the parties out, for the feed, its index and a leaver's right to a receipt. If the bill has not changed since the event, its row shows them, which serves nearly all of a feed that follows.
Otherwise it reads the bill's earlier entries, each once for a page or a segment of the index. A node that lacks one says so, and does not guess. A ledger that began under version 3 does none of this.

**Limit.** Nothing may wait for an entry whose loss is accepted, so the bill then counts as it was before that entry. Who got the title by a lost endorsement, and lost it again, is recorded nowhere.
The feed stops at the loss and names it. What it omits after that is [an open bug](feed-omits-after-lost-move.md).

**Tests.** `TestFeedsAreTheSameUnderEveryVersion` plays random events under each version, against the parties as they were. `TestAnEndorseeIsToldWhereItsBillGoes` also bounds the reads.
`TestAWitnessDoesNotGuessAtAnEntryThatMayYetTurnUp`, `TestTheIndexListsABystanderFromBeforeVersion3`, and on real processes `TestAFeedHasEveryEventOfABillThatItsMemberHoldsOrOwns`.

**A test that had become easier.** When the explorer moved to version 3, it counted the new row as telling a member, and so no longer held version 2 to the laws of feeds. It again demands all that it did at 0.2.0 of the names in an entry alone.

**Cost.** For entries from before version 3: a read of the bill's row for each event that a feed or the index looks at, and of the bill's earlier entries unless it is the last change. A node that is still filling in its history
may not be able to serve such a feed yet.

**Without the fix.** A review by another model took it out of the witness, the index and the server in turn, and the tests of each failed. None noticed if the node gave its index no witness, or asked none about a leaver's receipt. `TestTheIndexOfALedgerFromBeforeVersion3HasAWitness` and `TestALeaverGetsTheReceiptsOfItsFeedFromBeforeVersion3` now do.
