# The monitor said that a hung node may have retired

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** Of a paused voter that had joined after the founding it said "there is no node, or it has retired".

**Cause.** Each round's client knows only the genesis, and learns of a later node from that node's answer.

**Fix.** The watch list has the directory, so it says that the node has not answered.

**Test.** `TestTheMonitorSaysOfAHungNodeOnlyThatItIsSilent`, seen to fail on the old code.

**Cost.** None.
