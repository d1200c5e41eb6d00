# A node that was mending its stores showed as down

**Found by** the work on [health](../../decisions/health.md), by a model.

**How it showed.** `status` said "down" and the console "No answer", of a node that ran and might hold the last copy of some entries. An operator would restart it, or replace its disk.

**Cause.** Such a node may not know the members' keys, so it turns every client away, and the SDK took each refusal for a node that is down.

**Fix.** The SDK knows that refusal, and sets `Mending`. `status` and the console say so. The node still counts as not up in the margin and in the guards on votes, since it signs nothing.

**Test.** `TestDamageInsideLogsIsMendedAfterAllCrash` waits for it, on real processes.

**Cost.** One more field in the status.
