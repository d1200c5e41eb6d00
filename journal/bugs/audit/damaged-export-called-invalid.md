# An export whose anchor was cut short was called invalid

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `audit` and `receipt --ledger` exited 1, where `verify` exited 3.

**Cause.** They had their own way to report an export that does not open.

**Fix.** They use that of `verify`. An anchor that can be read and does not verify is still invalid to `audit`.

**Test.** The commands' story in `internal/member/audit`.

**Cost.** None.

**Without the fix.** A review by another model took it out of each command in turn, and the story failed each time.
