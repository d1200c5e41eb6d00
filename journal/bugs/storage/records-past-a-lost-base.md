# Two places let go of history before its replacement was sure

**Found by** listing [every place that deletes or overwrites](../../checks/what-the-ledger-lets-go.md), by a model. Neither was seen on running nodes.

**Records past the log.** A node that had lost both bases, or part of its log, archived the entries that it was sent again from the start of the old records. Waypoints make records differ in length,
so that destroyed a record that it had not been sent yet, and that might be the last copy. `findEnd` now goes on after every sound record past the commit that `Open` found.
Such a node's archive may hold those entries twice. After an ordinary crash there is no such record.

**The remnant.** Installing a snapshot erased the log once the remnant was synced. The remnant is now read back from the disk first.

**Tests.** `TestCatchingUpOverwritesNoRecordThatTheLogLacks` and `TestASnapshotReplacesNoLogWhoseRemnantDoesNotReadBack`. Both failed before.
