# A vote from a disk in doubt was forgotten by going back to 0.2.0

**Found by** an independent test of [the fix for that vote](../disks/unproven-vote-forgotten.md), by a model.

**How it showed.** A node voted from a peer's disk of 0.1.0, got its own disk back, and started 0.2.0. That trusted it at its old term in 4 runs of 4, and the ledger forked in 2.

**Cause.** The old releases still went by the counter of 0.1.0. We had seen that, and excused it in the journal.

**Fix.** The vote also renames that counter, so that only this release finds it. Removing it would have left no way to resume on disks in doubt.

**Test.** `TestAVoteHidesTheOldCounterFromEarlierReleases`.

**Cost.** A node that goes back between such a vote and its stamp counts only once the others confirm it, or it is upgraded again.
