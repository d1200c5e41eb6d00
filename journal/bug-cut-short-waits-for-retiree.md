# A majority that has lost the frames of a change of voters waits for the retiree (open)

**Found by** an independent test of [the fix for damaged last frames](bug-r20.md), by a model. It deleted the logs of two voters of three on a quiet ledger.

**How it shows.** Every present voter is up, and one has the whole ledger, but no write commits. `/readyz` names the retiree as one that it has yet to hear from.

**Cause.** The comparison, and the pings that serve it, go by the roster in the node's own log. That has fallen back to before the change.

**Why it is left.** The node's proved directory has the newer set, but the protocol's core knows nothing of it. Hearing only a majority would be a simple cure, but a counter that was copied with its disk would then let a saved write be lost: `TestADiskThatIsCutShortWaitsForEveryVoter`. No fix was built. The halt is no worse than before, and needs damage at a majority that reaches back past a change.

**Test.** `TestDisksThatAreCutShortOfAChangeOfVotersResumeWithoutTheRetiree`, in the simulator, is expected to fail.
