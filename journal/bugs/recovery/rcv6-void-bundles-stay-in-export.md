# A sound export was called interrupted because of void bundles that an earlier run had left

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** An export was killed, a recovery dropped what that run had fetched, and a later run ended well. The next plan called the export interrupted, and each signer needed `--give-up`. No write was lost.

**Cause.** A run removed no bundle past its anchor, and a plan takes any such file for the last run's.

**Fix.** A run that ends well moves the bundles of another history into the folder `void` (`audit/leftovers.go`). A bundle is void if it has another entry in the place of the export's last one, or only root entries that are dated before that.

**Not taken.** To delete them would destroy evidence. To move every bundle past the anchor would hide saved writes, since a run may end well on a node that is behind the interrupted run's.

**Tests.** `TestAFinishedRunAfterOneWhoseEntriesWereGivenUp` was the expected failure. Its neighbours cover the dates, and the node that is behind.

**Cost.** `export` lists its bundles once more. A run that does not check the folder does so only as it passes a recovery. Bundles from old nodes that have outlived the order stay until the recovered ledger has a later date than theirs.
