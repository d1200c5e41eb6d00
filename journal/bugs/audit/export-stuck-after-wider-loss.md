# An export could not go on once the entries beside its gap were lost too

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** `export` exited 3, "bridging the lost positions", with and without `--new-only`.

**Cause.** Each run proved each gap again, from receipts of the entries beside it.

**Fix.** A range's hashes come from the folder if its tiles are sound, and otherwise from the entries beside the whole lost range. See
[export-disowns-only-copy](export-disowns-only-copy.md).

**Test.** `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy`, and the find's script.

**Cost.** None.
