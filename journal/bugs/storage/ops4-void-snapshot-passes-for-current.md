# A void snapshot in a bucket kept its node from storing a true one

**Found by** an independent test of the operator's tools, by a model, on release 0.4.0.

**How it showed.** A bucket had a snapshot. The members recovered from an older export, and a new node took the bucket over. Later they accepted a loss, and the node stored no snapshot.
When every state was lost, the only snapshot was void, and no node came back.

**Cause.** The node went by the name of the largest snapshot alone. By the same code, a void snapshot that was larger than the ledger and older than `snapshot_days` caused an upload every 10 s.

**Fix.** The node examines every listed snapshot, and [counts one only if it matches its own history](disk4-refilled-bucket-lacks-snapshot.md). A snapshot carries no checkpoint, so there is no root to compare.
The proof is the digest of its rows, which the node's own committed root entry holds. The date in the name only spares the reading of most void snapshots. A mending node skips those in the same way.

**Tests.** Two cases of `TestABucketGetsASnapshotWheneverItHasNoneThatCounts`, which failed on the old code. In one the void snapshot has the very size and date of a true one, so only its rows give it away.

**Cost.** As in that account.
