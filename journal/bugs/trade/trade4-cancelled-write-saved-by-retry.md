# A retry saved a cancelled transfer once the demand was lifted

**Found by.** An independent test of trade on the real programs of 0.4.0, by a model.

**How it showed.** A checker cancelled a transfer, the member edited its list of demands, and the back office's next retry moved the bill under one key.

**Cause.** The rules looked at an instruction only for a write that had an approval. So a cancellation held only as long as the demand did.

**Fix.** From version 5, a write that has been filed is saved only by its approval. Under version 4 the leader sees to that. The rule covers a waiting instruction too,
or one key could save the write just before the checker's cancellation was confirmed. Its denial is `needs-approval`, which clients of 0.4.0 already follow to the instruction.

Any member can file with `for_approval`, with or without controls, so every write looks for its instruction. Two cheaper ways were weighed and dropped. To look only for
members with controls leaves the hole open for the others. To keep a set of the members that have ever filed puts a cache into `apply`, where one wrong start would fork the ledger.

**Where else.** A late copy of a filing, renewal or approval names a version of the instruction, which the cancellation has used up.
The other two ways round a cancellation are [a stray copy](rec4-cancelled-write-saved-by-stray.md) and [a changed bill](trade4-cancelled-presentation-filed-again.md).

**Test.** `TestLawsOfDualControl` and `TestACancelledCallStaysCancelled`, under both versions. Both fail on the old code.

**Cost.** Each write costs a node one more hash, and one look-up of a row that is nearly always absent. In three pairs of runs of `BenchmarkFollower` on three cores of a shared machine,
a write took 5.8 to 5.9 µs of CPU before, and 6.1, 6.3 and 6.9 µs after. That benchmark checks no signatures. Lifting a demand no longer frees the writes that are filed already.
