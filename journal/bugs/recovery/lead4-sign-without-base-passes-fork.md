# A member could sign for a base on a fork by leaving out --base

**Found by** an independent review of unsafe defaults, by a model, in 0.4.0.

**How it showed.** A member with a node and three receipts of the shorter side was told "The base holds everything", and its node's key was erased.

**Cause.** Without the file, the review went by the plan alone, which passes every root below its certified size.

**Fix.** That way of reviewing is deleted. The drill on a local network used it too, and now hashes the base. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Test.** `TestASignerFindsThatTheBaseLiesOnAFork` now also tries without the base. It fails on the old code.

**Cost.** Every signer needs the file of the base, also one that runs no node.
