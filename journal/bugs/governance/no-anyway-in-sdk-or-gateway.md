# Only the command could accept a loss beside a node that was gone

**Found by** an independent test of the clients, by a model.

**How it showed.** The guard told callers of the SDK and the gateway to vote with `--anyway`, which they lacked.

**Cause.** Skipping the guard was written in the command.

**Fix.** `VoteAnyway`, which the command and the gateway's `"anyway"` both use. The leader's guard still holds.

**Test.** `TestGateway`, in its part on governance.

**Cost.** None.
