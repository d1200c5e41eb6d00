# Through a follower of 0.2.0, a later write passed an earlier one on its key

**Found by** an independent test of the order of writes, by a model.

**How it showed.** With a new leader and no fault, a record kept the older of two values, in 10 rounds of 10.

**Cause.** Such a follower words a write that was cut short as `no-history`. The client took that for proof that its version or reference was used up, and let the next write on its key go.

**Fix.** The client knows that wording by its position, which no ledger has.

**Test.** `TestACutThatAnOldFollowerWordsFreesNoKey`. The model of order never answers as such a follower does, and so missed it.

**Cost.** None.

**Without the fix.** A review by another model took it out, and the test failed.

**Since.** `TestOrderAndResultsHoldThroughOldFollowers` runs the model with such answers, and fails in 16 seeds of 16 without this fix. That follower also words a cut as `reply-full`, once a reply holds
4 MiB of repeats. The client trusted that too, which was found by reading and also fails 16 seeds of 16. Such a write now keeps its place in line.
