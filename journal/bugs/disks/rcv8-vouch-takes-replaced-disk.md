# An operator could vouch for a disk that the node had since replaced

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** docs/operations.md: the command refuses a statement that the labels show to be false. The loss itself takes a false statement, against which that page warns.

**Case.** One of three voters has its archive on a volume. Its data disk is replaced, and it catches up and signs a write. Before any restart it loses its counter, and the former disk is put back.
`node vouch --for disk` takes that disk. With a voter that had lagged, the node then commits, and the saved record is gone.

**Cause, by the code.** The opening with the empty disk writes `Outdated.LastRun`, the former disk's number, into the labels. Only the next opening clears it, though the node has stamped its new log long before.
So `findOutdated` takes the former disk for the last one for as long as that run lasts.

**Fix.** The labels forget the former disk just after the first stamp on the new one, before the counter advances and so before any signature leaves. A node that crashes in between has signed nothing.
No label is written into the bare folder of a volume that has gone.

**Test.** `TestNobodyCanVouchForADiskThatTheNodeHasReplaced`, on real nodes.
