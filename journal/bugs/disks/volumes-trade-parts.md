# Two of a node's own volumes could trade places unnoticed

**Found by.** A model that tried a lead from an independent test of the operator's tools.

**How it showed.** In each of the six swaps the data folder opened, with an empty ledger, archive or state. The node would begin anew in the wrong volumes, and after a swap of `ledger/` the real one would fall behind its counter.

**Cause.** A mark says whose a volume is, and not which part.

**Fix.** Before it locks the folder, the node stops if a part has the files of another part and none of its own (`checkPlaces`). Naming the part in the mark would have missed the volumes of earlier releases.

**Test.** `TestVolumesThatHaveTradedPartsAreRefused`, marked and unmarked. Three swaps were also run on real mounts under load.

**Cost.** A few look-ups at each start.
