# One start of 0.2.0 erased a noted vote, and the hidden counter vouched again

**Found by** an independent test of [the fix for going back](vote-forgotten-on-going-back.md), by a model. It forked the ledger by the way out that we had named: upgrading again.

**How it showed.** A node voted from a peer's disk of 0.1.0, ran 0.2.0 for a second, and came back to this release with its own disk. That was trusted at its old term.

**Cause.** 0.2.0 clears the notes of the counter, and we still let the hidden counter of 0.1.0 vouch.

**Fix.** A hidden counter with no noted vote shows that the note is lost. It then leaves a disk only in doubt, and the comparison with every voter covers the vote.

**Test.** `TestAVoteHidesTheOldCounterFromEarlierReleases`, seen to fail without the fix.

**Cost.** Such a node needs the others to commit, or every voter up.
