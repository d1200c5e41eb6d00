# A recovery carried ledger time to a date that fast clocks had left

**Found by** [a check](../../checks/history-of-0.6.0.md) by a model that did not write the code.

**How it showed.** The voters started 20 hours fast, saved one write under a hold, and were set right. A later recovery, with every clock right, made an offer lapse that had an hour to run.

**Cause.** An order's time did two jobs. Verifiers call void whatever the old nodes have dated later, so it must follow every date in the base. And it became ledger time.

**Fix.** Where the two differ, the order's details name the ledger time: the later of the base's and the planner's clock. Signers hold that one to their clocks.
Audits and plans tell void packs and snapshots by it too, since the new nodes' entries may now be dated before the order. Other orders are unchanged, and before version 6 the two never differ.

**Rejected.**
- To date the order by the planner's clock alone. Verifiers would call the receipts of kept writes void.
- To leave ledger time where the base has it. Void packs and snapshots would then never be dated before it, and that is how audits and plans pass over them.

**Limits.** The planner's clock still moves ledger time, also during a hold, and signers let it be 10 minutes fast. A void pack with fast dates is told only by its certificates. Release 0.5.0 cannot install an order that names a ledger time.

**Tests.** `TestARecoveryAfterTheVotersClocksWereFast` on real nodes, and `TestAnOrderIsDatedAfterTheWritesOfAHold`.
