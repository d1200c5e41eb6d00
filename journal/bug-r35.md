# A read is one node's word (open)

**Known from** the design.

**How it shows.** A node makes up a row, and the SDK returns it as a linearizable read. Lists, filtered feeds, refusals and `status` can be made up likewise, and an entry node can deny a write.

**Why no fix exists without a new feature.** A certificate covers the state only by a sum of all rows' hashes, which proves nothing of one row to a client that lacks the others.
A receipt proves that an entry is in the ledger, but not that no later one has changed the row, nor that a list or feed has left nothing out.

**What it would take.** A Merkle tree over the state, with proofs of presence, absence and ranges, and signed proof of freshness. Or a majority of the nodes that each answer every read at one
position, which a member that reaches only its own node cannot ask for. Neither was built.

**What holds.** No lie is reported as saved, and an unfiltered feed is proved. A member can name its own node for its reads.

**Test.** `TestOneNodeCannotFalsifyARead`, in `client`, is expected to fail.
