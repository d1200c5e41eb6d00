# `audit` says that a bucket holds a lost range which it lacks

**Found by** an independent test of the operator's tools, by a model.

**Kind:** wrong answer, low. **Promise:** docs/history.md, "Accept a loss", has `audit` name the loss for an export that holds the range.

After an accepted loss, `audit BUCKET --since TIME` exits 0 and says "This export holds them: give it to a node with 'tidewater node fill'". The bucket has none of those entries.

**Cause.** `Export.Audit` (internal/member/audit/replay.go) sets `Report.Lost` whenever the source lists no gaps. Packs list none, and the audit began after the range.

It showed in 2 of 2 runs. The control audits an export that has the range, and passes.

**Fix.** The report leaves out the ranges that its source lacks.

**Test.** `TestStatesLostPastALossMendFromASnapshotInABucket` audits a real bucket from a time past the loss.
