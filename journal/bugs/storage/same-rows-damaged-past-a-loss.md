# Past a lost range, states that are damaged in the same rows do not come back (open)

**Known from** [the fix for damaged states](bad-page-destroys-all-rows.md), which left it.

**When it shows.** Both must hold:

1. Some range of the history is on no node and in no export that a node is given. Whether its loss was accepted makes no difference, by the code.
2. At no one position can every row be read from some node. So it is if the same page is bad everywhere, or every manifest is, or a node's replay needs its own bad page to reach the others.

Three real nodes with about 20,000 records were stopped, and one bit was flipped on each, at the same share of the file. Each case is one run. That the wait never ends is from the code and the test below.

| history | the bit is in | result |
|---|---|---|
| whole | the largest table | All replayed it, and saved a write and read a record after 6.2 s. |
| whole | the manifest | The same, after 7.2 s. |
| its first 32 entries lost, and accepted | the largest table | All were `opening` after 15 s. The one whose log was read had begun to fetch a snapshot. |
| the same | the manifest | All were `opening` after 15 s. That one was offered no snapshot. |

**Cause.** Those rows are nowhere any more, and the digest cannot give them back. A node serves only a state that matches the digest, so the sound rows are out of reach too, and writes stop.
It takes damage on every node twice over, which is past the promise for a minority.

**With a bucket it mends.** A node that has one stores a snapshot there once a loss is accepted. When no peer can give a sound state, it takes that snapshot, and the others take theirs from it.
`TestStatesDamagedInTheSameRowsPastALossMendFromABucket` shows that on three real nodes, of which one has a bucket.

**With none it stays open.** To go on without the rows would take a vote that accepts their loss, which is a new feature, and no node is up to count it. The nodes keep the damaged states, and an export that has the range lets them replay.

**Test.** `TestStatesDamagedInTheSameRowsAreKept` is expected to fail, as `same-rows-damaged-past-a-loss`.
