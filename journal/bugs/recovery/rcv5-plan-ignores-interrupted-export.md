# A plan left out all that an interrupted export had fetched

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** The nodes died during an export. Its folder held about 2,800 writes past its anchor, and the plan called it read whole without them.

**Cause.** The pool looked for later bundles only if the anchor was damaged.

**Fix.** Those bundles are now a tail, which the replay takes as far as it is valid. Signers must give the export up by name. The bundles do not count as committed, since they may be left over from a void history, and would then look like a fork.

**A second fix.** The base still ended at the first bundle that the run had not yet named. In the first case it lacked 132 of 2,795 writes, and signing was refused. The plan now reads staged bundles too, as far as they go.
A bundle that was never written is a true gap: the later ones count once any source fills it, and until then signers are told. `TestAPlanTakesTheBundlesThatAnExportHadYetToName` shows both, and failed before.

**Test.** `TestAPlanTakesWhatAnInterruptedExportHasFetched` failed on the old code.

**Cost.** A plan lists each export's bundles.
