# A node was ready before it had its snapshot from after a loss

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After an accepted loss, a node got a disk with no room for a snapshot. It was ready for some seconds, in which the manual's loop deleted the old disk with its snapshot.
The node also wanted 256 MiB more than the manual said.

**Cause.** Readiness asked whether an attempt to store a snapshot had failed, and not whether one had succeeded.

**Fix.** A node that is not retired is ready only while it has checked a snapshot from after the last accepted loss. The manual names the 256 MiB.

**A first attempt** forgot the snapshot whenever a new one was due. Nodes that store one at intervals for auditors would all have turned unready at each interval. It is now forgotten only if it is gone or damaged.

**Elsewhere.** The other conditions of `Unsettled` already object until the node has heard from a majority.

**Test.** `TestANodeIsNotReadyPastALossUntilItsSnapshotCounts` in `internal/node/join` fails on the old code.

**Cost.** On a ledger with an accepted loss, a node is ready later at each start, by the time that it takes to read its snapshot. It votes and serves meanwhile.
