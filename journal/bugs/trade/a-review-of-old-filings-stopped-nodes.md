# Reviewing a presentation stopped the nodes of an upgraded ledger

On a ledger that began before version 5, the leader reads a member's old instructions before it saves a presentation or a certification. A node that reviews an answer runs the same code in a dry run,
whose machine has no committed state to read, and panicked. The fault suite's `rise` showed it. It was never released.

That reading can only hold back a write that the rules allow, and a dry run saves none. So it is now left out there. `TestALeaderKnowsTheCallsThatWereFiledBeforeVersion5` failed without that.
