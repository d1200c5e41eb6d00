# Two nodes could run on one `ledger/`

**Found by** a model, as a lead from reading the code, and then shown on real processes.

**How it showed.** n3's `data/ledger` was a link to n2's, and both ran. n3 was confirmed, and the two wrote over each other's log and archive. Within 6 s n2 had found its history damaged and a log file replaced, and
reopened its stores. It went on mending its log after a restart. No write failed in that run, but two signatures rested on one copy, which the other node could overwrite.

**Cause.** The lock was a file in `data/`. The marks in the parts name the ledger, not the node.

**Fix.** The node also locks the folder of each part, before it writes there (`datadir/locks.go`). The second node stops, and names the folder. That covers `ledger/archive/`, and `state/`, whose store has a lock, but only after its files have been moved.

**Limits.** A node of 0.2.0 takes no such lock, and NFS cannot lock a folder. Two nodes that use one folder in turn are each on a peer's disk, which the counter shows.

**Test.** `TestNoTwoNodesShareAPart`.

**Cost.** Four more open files.
