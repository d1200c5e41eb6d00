# Cards of an earlier release founded a ledger that could not run

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The charter accepted only the cards' code version, and began with version 3 of `apply`, which that release lacks.

**Cause.** `Draft` took every code version for one that runs the newest rules.

**Fix.** It refuses a node's card of 0.1.0 or 0.2.0.

**Test.** `TestNoCharterIsMadeOfCardsWhoseReleaseCannotRunIt`. It calls `Draft`; the old programs were not run.

**Cost.** Such a node must be created again.
