# Removing `archive/` under all nodes cost the only state

**Found by** an independent test of the core, by a model.

**How it showed.** After `rm -r data/ledger/archive` on three running nodes, each reopened with a state that was 10 s old and a hole behind it, and mended
for ever. Removing every file under `ledger/` lost entries that all nodes still had in memory.

**Cause.** The guard refused every file of the data folder once any one folder was gone, so the state could not be flushed. `Ledger.Close` stored nothing from
the window after a removal, and without one it looked only at what had been archived since the last base.

**Fix.** The guard refuses only paths inside the folder that has gone. At `Close`, `ledger/` and `archive/` are made again if they were deleted, which their link
count tells from a move or an unmount. The ledger then inspects all that its window covers, and stores it again. A removed `data/` stays removed: that is how a node is wiped.

**Tests.** `TestWhatMemoryHoldsOfARemovedLedgerIsStoredAgain`, `TestTheStateCanBeSavedWhenTheArchiveHasBeenMovedAway`.

**Cost.** A few more `stat` calls at a stop.
