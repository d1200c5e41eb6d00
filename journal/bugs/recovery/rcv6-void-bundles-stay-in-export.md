# A sound export is called interrupted because of void bundles that an earlier run has left

**Found by** an independent test of the fixes to recovery, by a model.

**How it shows.** An export is killed, a recovery drops what that run had fetched, and a later run ends well. The next plan calls the export interrupted, and each signer needs `--give-up`. No write is lost. It ends once the ledger has outgrown those bundles.

**Cause.** A run removes no bundle past its anchor, and a plan takes any such file for the last run's.

**It is open** (`void-bundles-stay-in-export`). Two cures were weighed, and neither was built. To delete the bundles may destroy the only copy of saved writes, which a better order could still use.
To have the plan pass over them may hide a run that was really interrupted beneath them. A finished run should probably move them aside.

**Test.** `TestAFinishedRunAfterOneWhoseEntriesWereGivenUp` has the expected failure.
