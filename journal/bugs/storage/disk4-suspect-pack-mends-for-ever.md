# After one failed read of its bucket, a node that had to replay mended for ever

**Found by** an independent test of disks and buckets, by a model, on release 0.4.0.

**How it showed.** A node had dropped a pack to its bucket, and its state was damaged. The bucket failed for the first 2 s of the replay. The node then reopened its stores twice a second,
read the whole pack each time, and never voted again. A restart did not help.

**Cause.** A failed read marks the pack as suspect, and the mark is saved in `ledger/remote`. A sound reading cleared the mark in memory only. The node saw that it could replay,
reopened its stores, and loaded the mark again.

**Fix.** `Ledger.Rely` saves the list when it clears the mark.

**Looked at too.** Every other change of the list (`makeRemote`, `Release`, `away`) marks it as changed. `UseBucket` drops the packs of another bucket without saving,
but each opening repeats that. A node that 0.4.0 has left in this loop reads the pack once more, and comes back.

**Test.** `TestTheEndOfADoubtInARemotePackOutlastsARestart` failed on the old code. The earlier test looked for the end of the doubt, but not past a reopening.

**Cost.** One synced write of a small file after such a reading.
