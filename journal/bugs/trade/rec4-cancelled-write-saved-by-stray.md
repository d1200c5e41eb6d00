# A stray copy saved a cancelled transfer, and its sender had not been told of that copy

**Found by.** An independent check of a record of clients' requests under faults, by a model.

**How it showed.** A transfer went to a paused node, went on through another, and was filed. The answer lacked `may_be_saved`. The clerk cancelled it, the demand was lifted, and the node woke and moved the bill.

**Cause.** The denial did have `MayBeSaved`, but `writeEvent` dropped it for the answer of the filing. And [nothing stopped the copy](trade4-cancelled-write-saved-by-retry.md).

**Fix.** The ledger now stops the copy. The filing's answer also carries `MayBeSaved` and `Until` over, since a leader of 0.4.0 would still save it.

**Where else.** Only `for_approval` looked again, after filing, whether one key had saved the write just before. Every filing does now.
A write is also filed only on a rule's own answer, and not on an "unknown" that names the rule.

**Test.** `TestAFilingTellsWhatMayHaveBecomeOfItsWrite`, which fails on the old code, and the find's script.

**Cost.** One more read for each filing.
