# Cards of 0.2.0 founded a ledger that no release could run

**Found by.** An independent test of the operator's tools on real processes, by a model.

It has the cause, the fix and the test of [the cards of 0.1.0](old-cards-found-dead-ledger.md). With the real program of 0.2.0, its cards are now turned away.
