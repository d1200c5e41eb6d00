# `/readyz` said to go on with a release that was not accepted

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** With the vote one short, the first upgraded node said only `other-release`. The loop of the manual went on, and the ledger stopped.

**Cause.** `checkRelease` never asked whether the node's own report was accepted, and its cause hid `not-admitted`.

**Fix.** It is silent unless the report is accepted, which covers the platform key too. A folder of 0.1.0 [is not even opened](no-way-back.md) until then.

**Test.** `TestAReleaseThatIsNotAcceptedDoesNotSayToGoOn`.

**Cost.** None.
