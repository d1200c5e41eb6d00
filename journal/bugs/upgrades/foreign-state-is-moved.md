# Another ledger's unmarked state was moved before it was refused

**Found by.** A model that tried a lead from an independent test of the operator's tools.

**How it showed.** A state volume of 0.1.0 was linked into a node of another ledger. The node refused it, and said that nothing had been changed. But it had moved the rows to `volume/state/`, where their owner does not look.

**Cause.** A state without a mark was judged only when it was opened, which is after that move and after a pending install.

**Fix.** `checkOwners` first reads the ledger that each store names (`state.OfOtherLedger`). A store that has never been flushed names none and holds no row, and is still taken.

**Test.** `TestAnotherLedgersStateOf010IsRefusedAndStaysWhereThatReleaseLooksForIt`.

**Cost.** One more read of the store's manifest at a start.
