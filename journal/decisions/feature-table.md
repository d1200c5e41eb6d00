# One table of the versions' features

## The problem

Old entries replay under the rules that made them, so the code asks which version is in force at each difference. It did so in about 90 places, with
24 bare numbers, five constants in four files, and several small functions. Nobody could list what a version had brought.

Version 5 was also released with no digest and no stored ledger, and governance had no digest of version 3. A change could have altered what their entries do with every test passing.

## Options

- **A constant for each feature, whose value is its version.** This is the least code. But features of one version would be equal values, so a dossier's verifier
  could not have a set of its own, and a bare number would still compile.
- **A copy of the rules for each version.** Nothing could then change an old version by accident. It means six copies of 8,000 lines, and each fix of a message six times.
- **An enumeration, and one array of first versions.** This was chosen. `roster.Has(governance.Offers)` costs one load and one comparison. A test fails for a feature that the array forgets, since that would be in every version.

## The pins

Each digest was taken in a checkout of the release that brought its version, and never from the code at hand. A test now fails if any version but the newest lacks a digest or a stored ledger.
The ledger of 0.5.0 has every event of trade, a cancelled and an approved instruction, and a successor.

Two things went wrong on the way:

- The random events had never run under versions 4 and 5. They demand that a write reads only the rows that it has named ahead, and under dual control each write also looks for its filing. The test now compares only the reads before that.
  We first took this for a trait of version 5 alone, since the checkout of 0.4.0 passed. But 0.5.0 makes that look-up under version 4 too, for the leader's objection.
- The digest of those events is the same under versions 3 and 4, since they draw nothing that version 4 added. So versions 4 and 5 also have a digest of offers and dual control.

## What versions 1 to 5 differ in

Version 1 allows a drop while the voters change, which the guard on votes
then objects to. It calls a proposal lapsed when a later vote has undone only part of it. And it keeps a leaver's node as a voter
while any joiner is stuck. It has no successors and no accepted losses.

Version 3 differs from version 2 in these ways:

- A proposal needs the proofs of its members' cards, and the votes for every rule that it bears on. The latter holds also if it was proposed before the rise.
- An event of a bill leaves a row that names its holder and endorsee, if the event does not. So a node need not read the bill's past to put it in their feeds.
- A key that signs its own replacement saves nothing more in that request. Under earlier versions only the leader sees to that.
- The leader counts a member's 120 changes a minute by its own clock. Earlier versions count by ledger time, so there the changes
  do not come back while that stands still.

Version 4 also has a state digest that costs about half as much, adds offers and the switch to paper, and lets a member limit its keys and demand approvals.

Version 5 lets a presentation with bills be approved, so **a member under dual control needs it to draw on a credit.** It also makes these into rules that
every node and audit checks. Under version 4 the leader sees to them.

- A demand for `bill.transfer` covers endorsements and surrenders. Under version 4 their approver must be allowed them by their own names.
- A write that has been filed as an instruction is saved only by its approval.
- A successor cannot repeat a write that is saved in the leaver's name.
- An unprotected change of voters that only waits does not spare the next one `--unprotected`.

From version 5 a successor can also draw on an inherited credit with a new bill, and a revoked key keeps its limits for its rotation. A presentation or certification that is filed from then on needs approval even if its bills have changed.
