# Can a plan join rows that changed between two damaged copies?

A study had argued that `plan-joins-no-rows-that-changed` cannot be fixed: the newer copy lacks a row that was computed from an older value, which the older copy lacks. A model that had not written the study ran three cases.
In each, an early entry is lost, and the pool has an export and two snapshots.

| the older snapshot lacks | the newer one lacks | the argument | result |
|---|---|---|---|
| the records, one of which then changes | the references | does not hold: a reference's row is its write's position | [fixed](../bugs/recovery/plan-joins-no-rows-that-changed.md) |
| one record that then changes | another that has changed | does not hold: the second follows from the older copy and its write | fixed |
| a record that the lost entry had made | the same record | holds: only a digest of its row is left | The base ends before the loss. The plan says that the states do not make up for each other, and each signer must give them up by name. |

So the limit is narrower than the bug was. It needs a row that no copy has, and that rests on the lost entries or on another such row. The tests are in `internal/member/recovery/snapshots_test.go`.
