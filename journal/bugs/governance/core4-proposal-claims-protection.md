# Proposals claimed a protection that was not in force

**Found by.** An independent test of governance on the real programs of 0.4.0, by a model. A test of the console saw the same on its decided proposals.

**How it showed.** With three voters and a fourth yet to join, `proposal ID` said "no one member can fork the ledger", even for an old change of rules.

**Cause.** Every proposal was given the weakness of the set that all votes lead to. Unless it was open, that was printed in the present tense.

**Fix.** Only `status` speaks of the present, since only it asks the nodes. A proposal that may yet take effect says what would hold afterwards, and any other says nothing.
One that leaves the voters alone is judged by the sets in force too, so it takes no credit for another's unfinished change.

**Where else.** `propose` and its `--dry-run` had the same sum, and now share `Roster.WeaknessAfter`. The console takes the same fields.

**Test.** `TestNoProposalClaimsAProtectionThatOnlyWaits`, and two assertions in the console's tests. The find's script shows the fault on the old code.

**Cost.** A decided proposal no longer has `bears_dishonest_member`. In Go that field is now a pointer.
