# Each write that the leader declined cost its request a round trip

**Found by** an independent test of the core, by a model.

**How it showed.** 25 presentations that were `version-1-fault`, between valid writes, took 2.7 s over 100 ms. With 99, valid writes timed out.

**Cause.** [The trial knew no objections](trial-saves-declined-write.md). And behind a "not now" a write was called out of order before the leader had been asked for its objection.

**Fix.** The same, and an objection now comes first, as a rule's denial always did.

**Test.** `TestWritesThatTheLeaderDeclinesAreToldAtOnce` failed before. The tester's script now takes 0.21 s for both sizes.

**Cost.** None.
