# The monitor quit as a wrong call if no node answered at its start

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `monitor --node n4` exited 2 in an outage, if n4 was no founder.

**Cause.** With no answer it fell back on the genesis, and called any name wrong that the genesis lacks.

**Fix.** It falls back on the profile's directory. A name is wrong only if a node's directory lacks it; until then the node is "not
checked".

**Test.** `TestAnAuditorFollowsALedgerThroughAChangeOfNodes`, and the find's script.

**Cost.** None.
