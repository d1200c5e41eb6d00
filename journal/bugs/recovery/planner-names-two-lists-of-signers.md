# A planner could make two orders with one fingerprint

**Found by** a model's review of [an earlier fix](two-orders-of-one-plan.md). A second model refuted our claim that no check could help.

**How it showed.** A planner sent members one plan with different lists of signers. Both orders had one fingerprint, and their nodes could not have worked together.

**Cause.** The list was not signed, since version 4 of `apply` refuses a plan with a new field, and a base may be under that version.

**Fix.** The list is now inside the signed details, in a form that version 4 takes: one more ended set, which repeats the base's own and has the list for a voter's name (`recovery/signers.go`).
So the fingerprint covers it, and a signature serves one list only. `recover install` holds each order to its own list, also in a profile or node that has signed nothing.
No verifier and no version of `apply` has changed, and orders without a list install as before.

**Rejected.** A second code for members to compare would have helped only those who compare it. A new kind of fingerprint would have shut out verifiers of 0.4.0. A field in version 5 would have left out older ledgers, which cannot vote once their majority is lost.

**A hole in the first draft.** Signers are not shown the list as a set, so a planner could have hidden other owners in it, and had keys erased for an order that `apply` refuses. A plan is now read only if its list is exactly what the planner's own code writes.

**Tests.** `TestAPlannerThatNamesOtherSignersToEachMember` was the expected failure. It now also edits the plan's file, and installs in a profile that has not signed. `TestTheListOfSignersHidesNoOtherSet` covers the hole.

**Cost.** An order is about 100 bytes longer for each old voter.
