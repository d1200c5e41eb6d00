# Two guarded votes halted the ledger together

**Found by** an independent test of the rules, by a model. R 21 to 23 were the project's own records of the same kind.

**How it showed.** One proposal dropped the platform key of two of five voters, and another retired two of the rest. Each was safe,
and each passed its voter's guard. Decided 300 ms apart, they left one voter of three, and nothing committed again. `--anyway` or a raw
write did the same with one vote. A rise of `apply` past the leader's release stopped each leader in turn. Members that left together
could own a majority until the handover.

**Cause.** Only clients judged what a vote does to the nodes, and what a client knows is stale when its vote arrives.

**Fix.** The leader judges each vote that changes the roster, at its own position, and says "not now" unless it can show that a majority
of each set in force goes on (`Roster.CheckMajorities`, `Core.CheckVote`). A voter counts only if the leader has its report from the present
link, has heard since that it is confirmed, and sees it take entries. Greetings now say which version of `apply` a node supports; one that does not say
is of 0.2.0, and supports 2. A transition no longer counts a node whose release the roster has just dropped. None of this is in `apply`, so it holds on old ledgers too.

**Tests.** `TestADropIsJudgedByTheVotersAtItsDecidingVote` and the four `TestTheLeaderD...` in `lab/localnet`; in `governance`,
`TestAVoteMustLeaveAMajorityThatIsKnownToGoOn` and `TestLeaversNeverOwnMoreVotersThanTheSetCanLose`. In the simulator, `TestNoTransitionCountsOnNodesThatAreShutOut`.

**Cost.** One more field in the greeting, which 0.2.0 ignores. A deciding vote may need a repeat just after an election or a restart.
Members that together own more voters than the set can lose must be removed one at a time. A leader of 0.2.0 makes no such check.

**Not done.** Lapsing open drops at a change of voters would have closed only this one race, and only from version 3.
