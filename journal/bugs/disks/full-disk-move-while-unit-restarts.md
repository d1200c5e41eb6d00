# The cure for a full disk could stop the ledger for good

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** Operators moved `data/` to larger disks while the unit restarted the nodes. The copies were old by the time the originals were removed.

**Cause.** The log is allocated ahead, so a node on a full disk can start, stamp and advance its counter before it stops again.

**Fix.** `node run` exits with 4 on a full disk or quota, and the unit does not restart it then. The manual says to stop the unit, to copy, and to keep the old folder until the node is ready.
The case passed with the exit status alone, before the manual was changed.

**Test.** `TestTheUnitDoesNotRestartANodeWhoseDiskIsFull` ties the status to the unit. The whole case needs mounts, so no Go test plays it.

**Cost.** After a full disk an operator must start the node, even if the room comes back by itself. The new unit must be installed.

**Not done.** Refusing to start without some free room. A move frees room as it goes, and a node that fails may free its own unfinished files.
