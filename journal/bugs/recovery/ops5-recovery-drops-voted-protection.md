# A recovery gave up the protection against a dishonest member without asking

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The voters had gone from three to four. The members recovered into three, from an export that had the vote and not the handover. `recover sign` did not ask for `--unprotected`.

**Cause.** It compared the new voters only with the set in force at the base, which need not be the last that was in force.

**Fix.** It objects if any set that the plan ends bears a dishonest member. Those are the base's set, the sets that were voted for, and all that a receipt, a profile or an earlier plan names.
A signer already refuses a plan that omits a set which it knows of. No other step compares protections.

**Test.** `TestASignerObjectsToTheLossOfAProtectionThatWasVotedFor` failed on the old code.

**Cost.** The flag is also needed if the protected set never took over.
