# A retiree erased its key without its proof, and would not start

**Found by** an independent test, by a model. That a retiree without `directory.json` does not start was known.

**How it showed.** A node was retired while its disk was full. With space freed, it refused every start.

**Cause.** The key was erased on the directory in memory, and a failed save was never tried again.

**Fix.** One loop, `keepProof`, saves the directory until that works, and only then erases the key. A node with neither key nor proof asks the others before it refuses to start.

**Tests.** `TestARetireeKeepsItsKeyUntilItsProofIsOnDisk`, `TestARetiredNodeThatLostItsProofAsksForItOrIsToldHowToStart`, `TestAProofThatCouldNotBeSavedIsSavedLater`.

**Cost.** The key stays for as long as the disk is full. A node whose key is missing takes up to 3 s longer to say so.
