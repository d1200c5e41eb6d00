# A bulk issue ran out of open files for its receipts

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** Under a low limit on open files, bills were saved and their receipts were not written.

**Cause.** A regression. Since receipts are synced, each of 2,000 issues in flight could hold a file open.

**Fix.** `bulk.Issue` calls `keep` for 32 at a time.

**Test.** `TestABulkIssueKeepsItsReceiptsWithFewOpenFiles`.

**Cost.** See [bulk-rerun-replaces-live-receipt](bulk-rerun-replaces-live-receipt.md).
