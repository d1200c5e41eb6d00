# Past a lost range, states that are damaged in the same rows do not come back (a limit)

**Known from** [the fix for damaged states](bad-page-destroys-all-rows.md), which left it.

**When it shows.** Both must hold:

1. Some range of the history is on no node and in no export that a node is given. No node has a snapshot from after it, as before its loss is accepted.
2. At no one position can every row be read from some node. So it is if the same page is bad everywhere, or every manifest is, or a node's replay needs its own bad page to reach the others.

Three real nodes of release 0.4.0 with about 20,000 records were stopped, and one bit was flipped on each, at the same share of the file. Each case is one run. That the wait never ends is from the code and the test below.

| history | the bit is in | result |
|---|---|---|
| whole | the largest table | All replayed it, and saved a write and read a record after 6.2 s. |
| whole | the manifest | The same, after 7.2 s. |
| its first 32 entries lost, and accepted | the largest table | All were `opening` after 15 s. The one whose log was read had begun to fetch a snapshot. |
| the same | the manifest | All were `opening` after 15 s. That one was offered no snapshot. |

**Cause.** Those rows are nowhere any more, and the digest cannot give them back. A node serves only a state that matches the digest, so the sound rows are out of reach too, and writes stop.
It takes damage on every node twice over, which is past the promise for a minority.

**Once the loss is accepted, it mends.** Every node then stores a snapshot apart from its state. When no peer can give a sound state, a node takes its snapshot, and the others take theirs from it.
Release 0.4.0 did so only with a bucket. A node without one now writes the same objects into its archive (`snapshot.Disk`), and [keeps checking them](disk4-refilled-bucket-lacks-snapshot.md).
It removes an older snapshot only once the new one has matched the ledger.

A pin would not do, since it shares the store's files. The archive is the place, because a snapshot is of use only with the history after it, and because the state's volume is the one whose loss it must outlast.
All nodes write theirs at the same moment, and a full disk stops a node. So a node begins only with twice the state's size and 256 MiB free, and is otherwise not ready.

**Before the vote** a node now stores its snapshot too, as soon as a majority has answered and no node in reach holds the range. It removes that from its archive if the range comes back while it runs. A block with one wrong bit is mended as a last resort.

**The limit** is rows that are destroyed everywhere before that upload, as [checked](../../checks/same-rows-limit.md). To go on without them would take a vote, and no node is up to count it. The nodes keep the damaged states, and say what they lack.

**Tests.** `TestStatesDamagedInTheSameRowsPastAnAcceptedLossMendWithNoBucket` damages the same rows on three real nodes, and then removes every state and all snapshots but one. On the old code it failed, since no node stored a snapshot.
`TestStatesDamagedInTheSameRowsPastALossMendFromABucket` does the first with a bucket, and `TestASnapshotNeverFillsTheDiskAndItsLackIsReported` has a full disk.
`TestStatesDestroyedInTheSameRowsAreKeptAndRefused` has the limit, and `TestStatesAreSafeBeforeTheMembersAcceptALoss` the refusal and the early snapshot on real nodes.

**Cost.** After an accepted loss, the archive holds one compressed copy of the state for good.
