# A survivor whose volume was not mounted passed for empty in a recovery

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The planner pooled the node's folder, and its owner signed with `--node`. Nobody was warned, and all writes since an older export became void.

**Cause.** The pool took a node's data to be gone if it found no log. It looked neither at the list of volumes nor at links.

**Fix.** `datadir.Config.Away` judges each part by that list and by its label. A log's volume that is away, old or another node's puts the source in doubt. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Test.** `TestAVolumeThatIsAwayIsNotTakenForEmpty`, for a dead link and for a bare folder. It fails on the old code.

**Cost.** A node whose volume really is destroyed must be given up by name.
