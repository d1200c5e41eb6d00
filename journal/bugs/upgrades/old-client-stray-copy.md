# One stray copy in a hundred from a client of 0.2.0 is saved late

**Found by** an independent test of [the fences](../load/outage-backlog.md#fences), by a model: 14 of 1,600 stalled copies, and none with the commit before, or with this release's SDK.

**How it shows.** A write ends as "not now", with `MayBeSaved`, and a later one on its key is saved. A stalled copy of the request then saves the first one last.

**Cause.** A client says by its expiry's last two digits that it sets fences. An old client's expiry is any millisecond, so one in a hundred says so by chance.

**What was tried.** Before the fences the leader stopped such copies of every client. That made new writes on a busy key wait up to 3.8 s after an outage. More digits would only make it rarer. The signed request has no other room that nodes of 0.2.0 pass on.

**Why the fences stay.** Release 0.2.0 saves every such copy late, and its manual and ours allow that of a write with `MayBeSaved`. Rebuilding the program ends it.

**Test.** `TestAStrayCopyOfAnOldClientSavesNoWriteBehindALaterOne` is expected to fail.

**Fixed in 0.4.0.** A client now [says that it sets fences](../../decisions/typed-results.md), so the leader no longer guesses that from an expiry. The expected failure is gone.
