# An accepted loss was called a fault once its proposal was lost

**Found by** an independent test of the auditor's tools, by a model. 0.4.0 has it too.

**How it showed.** A second accepted loss took the first one's proposal, and none of its votes. `audit` exited 1.

**Cause.** `noteLoss` counts only votes whose proposal it has read, and a vote holds only the proposal's hash.

**Fix.** The recount notes a proved yes to a proposal that it has not seen. If one follows an excused gap, earlier gaps get no verdict (exit 3). They are never excused, since the hash does not show what was proposed.

**Rejected.** To give no verdict on every gap before an accepted loss would be simpler, but a gap for which no vote can be found is promised to be a fault.

**Tests.** `TestALossWhoseProposalIsLostTooIsNoFault` fails on the old code. It and `TestAnAcceptedLossExcusesNoEarlierGapByItself` also hold three cases that must stay faults.

**Cost.** If an accepted loss has cut any proposal off from its votes, a gap that the nodes make up before it exits 3, and no longer 1.
