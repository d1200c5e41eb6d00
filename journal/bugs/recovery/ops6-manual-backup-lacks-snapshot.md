# The manual's backup restored nothing past an accepted loss

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members accepted the loss of 32 entries, and saved 500 more writes. An operator with no bucket backed up an export and the packs, as the manual said. When the disks were lost, the best plan ended before the loss.

**Cause.** No replay crosses a lost range, so a restore needs the snapshot that each node keeps in its archive. The table of what to back up was older than that snapshot, and said that there was no need for it.

**Fix.** The table now names `snapshots/` and `rows/`, and says when to copy them. The page on accepting a loss points there. No program has changed, since `recover plan` already reads such a folder.
An export by itself still cannot restore a ledger past a loss. That would take a way for auditors to download the state, which is a new feature.

**Elsewhere.** A node with a bucket keeps the snapshot there, where it outlives the node. The list of what to send to a recovery's planner now names snapshots beside packs too.

**Test.** `TestTheManualsBackupRestoresTheWritesAfterALoss` in `internal/member/recovery` backs up just the paths that the table names, and plans from those. It fails with the old manual.

**Cost.** One more copy of the state in the backup, after each accepted loss.
