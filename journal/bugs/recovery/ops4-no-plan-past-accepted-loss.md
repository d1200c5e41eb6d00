# After an accepted loss, a ledger with no surviving node could not be recovered from its bucket's snapshot

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The pool had the snapshot and an export of every later entry, and the plan asked for the lost entry at position 1.

**Cause.** Only disks gave states, and a state was tied to its own disk's log.

**Fix.** Snapshots count as states, in a bucket, a copy of one or a node's archive. The tree's edge and the entries up to a state's root entry may come from any
sources. The rows are checked against that entry, which a certificate must cover. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Test.** `TestABaseStartsAtTheSnapshotInABucket` fails on the old code.

**Cost.** The planner needs room for that state twice.
