# An operator can vouch for a disk that the node has since replaced

**Found by** an independent test of recoveries and buckets, by a model.

**Promise.** docs/operations.md: the command refuses a statement that the labels show to be false. The loss itself takes a false statement, against which that page warns.

**Case.** One of three voters has its archive on a volume. Its data disk is replaced, and it catches up and signs a write. Before any restart it loses its counter, and the former disk is put back.
`node vouch --for disk` takes that disk. With a voter that had lagged, the node then commits, and the saved record is gone.

**Cause, by the code.** The opening with the empty disk writes `Outdated.LastRun`, the former disk's number, into the labels. Only the next opening clears it, though the node has stamped its new log long before.
So `findOutdated` takes the former disk for the last one for as long as that run lasts.

**Runs.** It showed in 2 of 2. `--control` restarts the node once on its new disk, and the command refuses.

**Open.** No fix has been tried.

**Test.** `scripts/known-issues rcv8-vouch-takes-replaced-disk`.
