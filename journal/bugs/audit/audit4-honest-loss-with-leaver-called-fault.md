# An audit called an accepted loss a fault if a member had left within it

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** Six of 11 members accepted a loss, and the export held their votes. `audit` exited 1, and blamed sound hash tiles too.

**Cause.** The recount knows only the 12 members from before the gap, of whom seven are needed. It treated too few votes as none. `Fault.Error` spoke of tiles for any fault with a range.

**Fix.** A gap that an undecided proposal names, with at least one true yes, gets no verdict. The message names the voters, does not say that the loss was accepted, and sends the auditor to the members. Only `locate`, which finds damaged tiles, speaks of them.

**Options.** The roster after the gap is only the nodes' word, so counting under it would let them shrink the electorate. Allowing for one leaver has no ground: a gap may hold any change of members or thresholds.
The first fix read the votes from the recount's own rows, and so missed a proposal by a member that had joined within the gap. A vote signs the proposal's hash, so the proposer's key need not be known.

**What remains.** An honest loss is still called a fault if no vote for it can be checked: the votes were lost too, or all voters got their keys within the gap. Nodes could [make such a history up](../../decisions/gaps-need-votes.md).

**Test.** `TestALossThatHoldsAMembersRemovalIsNoFault`, seen to fail on the old code, and `TestALossWhoseProposerJoinedWithinItIsNoFault`. `TestVotesThatTheNodesMadeUpExcuseNoGap` wanted a fault for true votes that are one short, which is just what an honest export shows here.
It now wants no verdict that names exactly the true voters, and a fault if every vote is made up.

**Cost.** A majority of the nodes, with one member's governance key, can turn the exit status of a false gap from 1 into 3. They cannot get 0, or the words that the members have accepted it.
