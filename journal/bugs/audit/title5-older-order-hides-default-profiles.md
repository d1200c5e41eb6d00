# An older `--order` hid the newer one of the profile in `TIDEWATER_AS`

**Found by.** An independent test of the fixes for good title, on the real programs, by a model.

**How it showed.** After a second recovery, `verify --order` with the first order passed a dossier that the second had made void. With the same profile in `--as`, it was a wrong call.

**Cause.** The two orders were compared only if the flag named the profile, since one from the environment may be of another ledger.

**Fix.** They are compared unless the profile is known to be of another ledger.

**Where else.** Every command that takes `--order` reads it through the same function.

**Test.** `TestNoOrderHidesThatOfTheDefaultProfile`, which failed before the fix.

**Cost.** None.
