# A lapse came open again when the voters' clocks fell back

**How it showed.** In the simulator, before version 6 was released. After an outage of 5 hours, writes were saved with right dates under a hold. The voters' clocks then went back 5 hours.
A signer that was as slow could use a deadline from within the outage, though three right members were connected. Version 5 called it passed.

**Cause.** Ledger time was still before the outage, and dates follow the voters back. The members' clocks counted only against fast voters.

**Fix.** While the voters are behind the log's dates, the leader calls no deadline open that two members' clocks have passed. Each node tells its clients that time, so reads are marked too. Any node's word counts, since a new client can read before it has an entry node. `apply` has not changed.
[The decision](../../decisions/voters-clocks.md#two-members-can-keep-a-deadline-from-reopening) has the cost, and the stories that are left.

**Tests.** `TestRightMembersKeepADeadlinePassedWhenTheVotersFallBack` also has a change of leader, and members that connect late. `TestRightMembersStopASlowSignerWhileLedgerTimeStands` has no hold.
The random runs check the same, and `TestTwoRightMembersKeepAnOfferFromReopening` has real nodes and a read.

`TestADeadlineWithinAGapPassesOnlyIfNoTwoMembersContradictThat` had demanded "open" once the voters were set right, even if two members stayed fast. That is this very story, with the true time shifted.
It now demands "not now" there, and "open" once those members are set too.
