# A killed `key adopt` left a second copy of the governance key

**Found by** an independent test of the clients, by a model. It was a lead from the code.

**How it showed.** With the files that a kill after storing the settings leaves, a repeat succeeded and kept `governance-0.key`. That would stay behind when the owner moved the key away.

**Cause.** The first copies were removed only by the run that changed the numbers.

**Fix.** Every `key adopt` and `key rotate` removes a first copy whose key lies under its true number too. Between the kill and that run the copy is still there.
Renaming was not chosen: a kill would leave a profile that cannot connect to finish the job.

**Test.** `TestAdoptingKeysAfterAnEarlyRotationOrAKill`. **Cost.** None.
