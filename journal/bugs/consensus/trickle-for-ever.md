# A node that had once installed a snapshot never caught up again

**Found by.** An independent test of the core on real processes, by a model.

**How it showed.** A node that began with a snapshot and later fell a million entries behind took 800 entries a second, and its lag grew.

**Cause.** The leader guessed that a far follower was fetching a snapshot, and slowed its feed. The node refused a second snapshot while its
commit moved at all.

**Fix.** The choice between the log and a snapshot is now the core's alone (`watchLag`), so the simulator runs it. After a snapshot a node
keeps to the log only while its lag shrinks. Its acks say whether it is fetching, and stop saying so once the fetch has got nowhere for 5 s.
The leader slows only a follower that says so.

**Test.** `TestNodeThatBeganWithASnapshotGetsTheLogAtFullSpeed`, `TestNodeTakesASecondSnapshotIfItsLagGrows` and
`TestFarFollowerWhoseSnapshotNeverComesCatchesUpByTheLog`. The find's script: ready after 6 s.

**Cost.** A follower of 0.2.0 is never slowed, so it gets the log beside its snapshot. Any follower may get one window before its first ack.
