# A read is one node's word

**Known from** the design.

**How it shows.** A node makes up a row, and the SDK returns it as a linearizable read. Lists, filtered feeds, refusals and `status` can be made up likewise, and an entry node can deny a write.

**Why a proof will not do.** A certificate covers the state only by a sum of all rows' hashes, which proves nothing of one row to a client that lacks the others.
A receipt proves that an entry is in the ledger, but not that no later one has changed the row, nor that a list or feed has left nothing out.

**Fix.** A second member's node must agree: see [checked reads](../../decisions/checked-reads.md). `TestOneNodeCannotFalsifyARead`, in `client`, is a plain test.
