# A node whose snapshot came from within a transition could not fill its history

**Found by** a reading of release 0.4.0, by a model. A test on four nodes then showed it.

**How it showed.** A transition lasted, and a wiped voter took a snapshot while commit stood still. It logged "fetching history from peers", and fetched nothing. Such a node cannot write the handover.

**Cause.** A leader makes no snapshot point in a transition, but at a standstill nodes offer the state that they have. The lineage's last link needs the Merkle path of the transition entry, which lay before the snapshot.
So the node had no lineage, and without one it filled in no history, which alone could have brought that path.

**Fix.** Without that path the node's transfers go by the earlier links (`session.lineage`). History is checked against the tree and needs no lineage. Only waypoints that the new set has signed are left out until the path is there.
The node offers no new snapshot of its own meanwhile, since it could not prove one.

**Looked at too.** The same lineage checks the waypoints of a bucket's packs, and the preface of a further snapshot. Both work now.

**Test.** `TestANodeThatTookItsSnapshotInATransitionFillsItsHistory` holds a transition open by dropping the leader's invitations. On the old code the node waited for the whole minute.

**Cost.** None.
