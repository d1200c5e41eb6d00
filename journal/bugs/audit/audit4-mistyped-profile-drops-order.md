# A mistyped profile dropped the recovery order

**Found by** an independent test of the auditor's tools, by a model.

**Symptom.** `verify --genesis G --as PROFILE` called a dossier void. With the profile's path mistyped, it called the same dossier valid.

**Cause.** With `--genesis`, nothing was read of the profile but its order, and a missing order meant that there had been no recovery.

**Fix.** `genesisFlag` demands that a profile is there, whether `--as` or `TIDEWATER_AS` names it. `verify`, `audit`, `consistency`, `receipt`, `blame` and `recover plan` share it.

**Elsewhere.** Three more slips dropped the order as quietly, and are wrong calls now: an empty `--as`, one that names another ledger's profile, and an `--order` that is older than the order in the named profile.
`TIDEWATER_AS` may still be of another ledger than `--genesis`, since it is only a default. The other flags that name evidence already fail for a missing file or an empty value.

**Test.** `TestAVoidDossierIsKeptAndStaysVoid`, with a real recovery. The script that found the bug shows it on 0.4.0.

**Cost.** A `TIDEWATER_AS` that names no profile now stops these commands, even with `--genesis`.
