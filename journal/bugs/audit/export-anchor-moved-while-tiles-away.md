# The monitor moved an export's anchor while its tiles were away

**Found by** an independent test of the fixes for links, by a model.

**How it showed.** `monitor --out EXPORT` ran while the volume of `tile/` was not mounted, and moved the anchor. `audit` then exited 1 until the next export.

**Cause.** Only `tile/entries` told an export from any other folder.

**Fix.** Its file `verifiers` does too.

**Test.** `TestAnAuditorFollowsALedgerThroughAChangeOfNodes` failed before, and the tester's script passes.

**Cost.** None.
