# Two members could make different orders of one plan

**Found by** an independent drill, by a model. It was a known issue of 0.4.0, which [an earlier fix](../governance/recovery-orders-of-one-plan.md) had left.

**How it showed.** Both orders had one fingerprint. With two nodes on each, no leader was elected.

**Cause.** The order's entry holds its signatures, and any sufficient set of them made an order.

**Fix.** A plan names its signers, and `recover order` takes exactly their signatures. `recover install` refuses an order with other signers than the plan that the
profile has signed. The copy that `recover order` kept beside the plan is gone. The plan checks beforehand, by the sets that `apply` will use, that its signers suffice.
By default they are the fewest that do, with the owners of the new voters first, since those have shown that they take part.

This way had been dropped before, because a member could decline, force a second plan, and then complete the first. But those two orders have different fingerprints,
and a profile installs only that of the plan which it signed last, unless its operator names another.

**Tests.** `TestAFingerprintNamesOneEntry` is now a plain test, which tries every subset of the members. It fails on the old code.
`TestAPlanNamesOnlySignersThatSuffice` holds the plan's check to that of `apply`, for every subset, after a vote for a change of nodes.

**Cost.** A named signer that does not sign forces a new plan, and so a new replay. An order no longer shows members who signed without being named.

**Left.** The fingerprint did not cover the list of signers, until [a later fix](planner-names-two-lists-of-signers.md).
