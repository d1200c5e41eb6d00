# One fast member could hold up the vote on its own removal

**Found by** a model's second reading of [the voters' clocks](../../decisions/voters-clocks.md).

**How it showed.** Once voters that had been a year fast were set right, one member that stayed fast disputed every deadline of that year. So all votes were "not now", also those on time and on removing that member.

**Cause.** Votes heeded a dispute like any other write, though only a vote can end one.

**Fix.** A vote on time, or on a proposal that removes a member, goes by the signer's clock and the voters' clocks in the log, and not by the leader's word on the members'.

**Cost.** If half of the voters and a signer are slow together, right members no longer keep that signer from voting late on such a proposal. That is within the manual's limit.

**Test.** `TestAFastMemberCannotHoldUpTheVotesThatEndItsSay`.
