# A signer on the short side of a fork was told that the base held everything

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A member had saved three writes on one side of a fork, and signed a plan of the longer side with no objection.

**Cause.** The session was compared by size alone, though the profile keeps a root and the signer hashes the base.

**Fix.** `recover sign` compares the two roots.

**Fixed later.** [A profile that does not sign](install-misses-dropped-fork.md).

**Test.** `TestASignerFindsItsSessionOnTheShortSideOfAFork` failed on the old code.

**Cost.** None.
