# A bucket that had lost its snapshot from after a loss never got another

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** The members accepted a loss, and n1 stored a snapshot. Its bucket was deleted and created again, and n1 filled it with packs but no snapshot. All nodes were ready.
When every state was later lost, no node came back.

**Cause.** The node took a name for a snapshot. Once it had seen a name from after the loss, it never looked again. It never asked whether the rows were there, were sound, or were
[of this history](ops4-void-snapshot-passes-for-current.md).

**Fix.** `join/shelve.go` replaces that loop. A snapshot counts only while all of this holds, and the node stores a new one whenever none counts.

1. It lies past the last accepted loss, and within what the node has committed.
2. The node's own entry before its size is a root entry with its date.
3. Its list can be read, and every object of rows is listed with the right size. The node looks about every 10 s.
4. Its rows have the digest of that root entry. Past an accepted loss the node reads them all after each start and each upload. It reads any snapshot again at an average of 128 KiB a second.

The last check shares its code with the import (`state/importcheck.go`), so what passes it can be installed. A failed listing changes nothing. A snapshot that is listed but cannot be checked in
three looks counts no longer. While uploads bring no snapshot that counts, each waits twice as long as the last, up to 10 minutes. Past an accepted loss the node is then not ready, and says why.

**Rejected.** To store a new snapshot at the first failed read. The node never deletes from a bucket, so each short outage would have cost one more copy of the state.

**Looked at too.** Packs are listed again and again, and read back whole before they are dropped. But [a void pack counted as uploaded](../recovery/void-packs-pass-for-true.md).

**Tests.** `TestABucketGetsASnapshotWheneverItHasNoneThatCounts` deletes the list or the rows, or begins with a void snapshot. All four cases failed on the old code.
`TestASnapshotInTheArchiveIsReplacedOnlyWhenItHasToBe` flips a bit in the rows, accepts a second loss, and checks that a sound snapshot is left alone.

**Cost.** A node that needs a snapshot makes three requests to its bucket every 10 s, and reads up to 11 GB a day more. Past an accepted loss each start reads the snapshot once, at the pace of a join.
A snapshot that only serves auditors is not read at a start, so until its first slow reading it counts by checks 1 to 3 alone.
