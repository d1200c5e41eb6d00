# `found install` exited 0 and founded no disk

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** Founders saved `genesis.json` in their nodes' folders and installed it from there. Every node reported `old-disk`, and the ledger never began.

**Cause.** That file was taken for proof of an earlier install.

**Fix.** `node create` leaves a file `new`, which the install or the first start removes. The disk is founded while it is there, and a founder does not start before that, since a start would
make founding impossible. A folder from an earlier release has no such file; if it shows no trace of use, the install fails and says what to do.

**Test.** `TestAGenesisThatWasSavedInTheNodesFolderIsStillInstalled`, which also shows that a lost disk and counter are not founded again.

**Cost.** One more file in a new node's folder.
