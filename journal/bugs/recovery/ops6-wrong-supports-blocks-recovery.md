# A release that was accepted with another number could not recover its ledger

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members accepted 0.5.0 with the command of 0.4.0 and no `--supports`, so the ledger recorded version 4. After the loss of a majority, `recover plan` said that 0.5.0 "is already accepted". Only a vote could correct the number.

**Cause.** The planner added its own release to the order unless the roster had both its name and its number. The rules refuse a name that is there.

**Fix.** The planner adds its release only if the ledger would not accept it after the order. The wrong number stays, and the members correct it by a vote once writes go on.
The manual's example of an upgrade now gives `--supports`.

**Not taken.** An order that corrected the number would change what a released version of `apply` does.

**Elsewhere.** Reports and the check at a node's start compare names only.

**Test.** `TestAReleaseRecoversALedgerThatAcceptedItWithAnotherNumber` in `internal/member/recovery` fails on the old code.

**Cost.** None.
