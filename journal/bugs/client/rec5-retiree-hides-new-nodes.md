# A node that had missed its retirement never told its clients of the new nodes

**Found by** an independent record of clients under faults, by a model.

**How it showed.** A member's node crashed, was replaced, and was started again. The member's gateway stayed connected to it, and failed every write.

**Cause.** The node learnt the new directory from a peer's greeting, and no leader fed its ledger any more. Its answers to Watch named the ledger's directory, so the client never asked for another.

**Fix.** The outlook names the newer of the two directories.

**Test.** `TestANodeThatMissedItsRetirementTellsItsClientsOfIt`, which failed before the fix.

**Cost.** A node looks at its directory twice a second.
