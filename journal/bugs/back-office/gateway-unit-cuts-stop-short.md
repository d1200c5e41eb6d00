# The gateway's unit gave a stop less time than the gateway promises

**Found by** an independent test of the operator's tools, by a model, as a lead from reading.

**Cause.** The unit had no `TimeoutStopSec`. So systemd would kill the gateway after 90 s, though a stop may wait 125 s for an upload.

**Fix.** `TimeoutStopSec=135`.

**Test.** `TestTheUnitWaitsForAsLongAsAStopMayTake` compares the unit with the code, and failed without the fix. It was not run under systemd.

**Cost.** None.
