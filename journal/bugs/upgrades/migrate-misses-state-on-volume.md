# After a trial, `node migrate` found no state of 0.1.0 on a volume

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** `data/state` was a link. The node tried this release and went back, and `node migrate` then said that there was nothing to migrate.

**Cause.** The trial had made `state/volume/`, where this release then looked. 0.1.0 had built its rows in `state/`. The check for the way back looked in the same wrong place.

**Fix.** Both use `Config.ReleasedState`, which looks in `state/` first. The next start moves the early store along with the rows.

**Test.** `TestAStateOf010IsFoundBesideTheNestedOneOfATrial`.

**Cost.** None.
