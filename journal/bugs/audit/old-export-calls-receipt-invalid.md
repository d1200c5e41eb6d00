# True receipts were called invalid when the export could not tell

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `verify --ledger` and `consistency --ledger` exited 1 for a receipt that was newer than the export, or in its gap.

**Cause.** Any error that was not the system's passed for a verdict.

**Fix.** `audit.ErrNotHeld` means no verdict. `fromExport` also keeps damage to the export from being laid on the receipt; only a fork is a
verdict. A receipt with no salt for `--file`, or an old one with no proof for `--anchor`, is a wrong call. In a folder, such receipts no
longer hide the invalid ones.

**Test.** `TestWhatAnExportCannotTellIsNoVerdict`, and the find's script. Three lines of `TestAnAuditorFollowsALedgerThroughAChangeOfNodes`
expected the wrong 1.

**Cost.** Those cases exit 3 or 2, and print no `"valid": false`.
