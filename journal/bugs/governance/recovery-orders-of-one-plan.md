# A late signature made a second order, which halted the new nodes

**Found by** an independent drill, by a model. No release had it.

**How it showed.** The planner ran `recover order` again when a fourth signature arrived. Both files had one fingerprint, so comparing that showed nothing.
With one of four nodes on the second file, that node stopped with "the ledger has forked". Installing the right file then said "Installed", and changed nothing in its ledger.
With two nodes on each file no leader was elected, and `status` gave no cause.

**Cause.** The fingerprint names the plan, while the entry also holds the signatures.

**Fix.** `recover order` keeps a copy beside the plan, and gives that order again. `recover install` names the signers. It refuses a voter whose ledger has the plan's other order, and says what to do.

**Test.** `TestALateSignatureMakesNoSecondOrder`.

**Left,** until [plans named their signers](../recovery/two-orders-of-one-plan.md). Two members can still each make an order from their own copy of the plan, against the runbook. If neither has a majority of the nodes, nothing commits, and it takes another recovery. `status` now says which node has which order.

Two ways to close it were weighed, and neither was built. If the plan named its signers, a member that declined would force a second plan, and could then complete the first: two orders again.
If the signatures stood beside the entry, as a certificate does, all orders of a plan would be one entry, but an export alone could no longer be recounted.
