# Damage to a new pack on every node, before the state was saved, ended the ledger

**Found by** a review of [an earlier fix](power-cut-after-lost-history.md), and shown on real nodes by an independent test of the operator's tools. Both were by a model.

**How it showed.** Within 10 s of a write, 45 MB more pushed it out of the logs. All nodes were killed, and the same bundle was damaged on each. No node came back, and no recovery could be planned.

**Cause.** The log lets go of an entry once a pack has it, but the state went to disk only up to 10 s later. Meanwhile that pack was the only trace of the entry on the disk, and a replay cannot pass a hole.

**Fix.** The pipeline has the state saved as soon as the archive has grown past it, and no longer only once a hole is known. The pack has just been read back by then. Damage to it afterwards is an ordinary lost range.
If over 40,000 archived entries are unsaved, the store is in a rush and goes to disk by itself within about a second, so the pipeline leaves it alone.

**A way not taken.** The log could wait for the state before it lets go. A slow state's disk would then hold up the log's files, and so the commits.

**What no fix can do.** A committed entry is at first only in the logs. If every node's only copy is destroyed before anything else has its effect, and every node dies, the entry is gone, and no later one can be replayed.
More copies on the same disks would only ask for more damage. That is now so for the log's last two seconds or so, and for the moment in which the state is being written.
A recovery [then ends its base before the damage](../recovery/ops4-bad-export-tail-gives-no-plan.md).

**Test.** `TestTheStateIsSavedAsSoonAsItsEntriesAreInAPack` failed on the old code.

**Cost.** Below the peak rate the store writes a small run about every 2 s in place of every 10 s, and so merges more often. Nodes also do so more nearly in step. The effect on latency has not been measured.
