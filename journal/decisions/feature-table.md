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
