# Before version 3, a change of members could be proposed that no votes would pass

**Found by** an independent test of governance, by a model.

**How it showed.** The rule for nodes was 8, and that for members 7. A removal was shown to need 7, and the leader declined every seventh vote. The rise to version 3 lapsed it, since 0.2.0 had to be dropped.

**Cause.** `propose` and `proposal` went by the old rule, and did not ask what [the leader's guard](weakest-rule-limits-all.md) would.

**Fix.** `CheckNeeds` asks whether all votes that close a proposal also meet every rule that it bears on. If not, `propose` sends nothing, and says what to do first. The leader declines the proposal too, from any program,
unless the rise to version 3 could still save it. `proposal` and `vote` caution about one that is open.

**What was not built.** Such a proposal cannot be made to pass. The frozen `apply` closes it at the seventh vote, so an eighth can never be on the ledger.

**Tests.** `TestTheLeaderDeclinesAProposalThatOnlyALapseWouldEnd`, `TestAProposalThatTheLeaderWouldNotLetPassIsNotSent`, and `TestBeforeVersion3AProposalIsMadeOnlyIfAllVotesThatCloseItAreEnough`, which compares
the check with every set of members. The script that found it needs `propose` to succeed, and so no longer sets its case up.

**Cost.** Where rules differ only by minimums for classes, a proposal that the right voters in the right order could have passed is declined too. Members first put version 3 in force, or level the rules. The default rules never meet this.
