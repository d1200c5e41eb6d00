# A clean stop did not sync the last certificate, so it packed and stored too little

**Found by** runs of CI on a crowded machine. Several tests failed once each, and each had gained a retry or a second restart.

**How it showed.** A stopped node lacked packs that it should have had, or replayed rows into memory that a test expected in its tables. No entry was lost, since the log had them all.

**Cause.** A certificate alone is worth no sync, so it waits a heartbeat for the next entries. The archive and the state's store take only what a synced certificate covers. A stop dropped the certificate that was waiting, and any batch that was still queued for the disk.

**Forced.** With that wait raised to 20 s in a patched build, and the retries taken out, `acceptLossOf` found no pack after one stop, and `TestALeaderWhoseReadsHangLosesTheLeadAndSaysWhy` met no read. Both pass in that build with the fix.

**Fix.** Once all else has stopped, the pipeline syncs what is left, through the same two stages as any batch. It does not after a failure of any kind, since no sync is tried again.

**Where else.** Tests made two more assumptions: that a node which no commit needs has committed too, and that it ends within the 5 s after which `Stop` kills it. `localnettest.StopStored` waits for both.
Tests that stop a node and then damage or read its packs or tables now use it, in `node`, `node/join`, `lab/faults/disaster` and `lab/localnet/safety`. No retry is left.

**Test.** `TestOneStopPacksAllThatIsCommitted`. It failed on the old code, with no patch.

**Cost.** A stop takes up to one more sync of the log, and one of the counter.
