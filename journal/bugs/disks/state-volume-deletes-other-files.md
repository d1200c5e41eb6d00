# A node took every file on its state's volume for its state, and later deleted it

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `data/state` was a link to a disk that also held a folder `backup`. A start moved that into `volume/state`, and the next rebuild removed it.

**Cause.** `nestState` moved all names but a few, and a rebuild removed the whole folder.

**Fix.** Both go by the list of names that a state has (`isForeign`). A file that 0.2.0 has already moved stays, and after a rebuild lies in `volume/aside/N`.

**Test.** `TestOtherFilesOnTheStatesVolumeAreLeftAlone` fails without the fix. `TestEachPartWorksOnAVolumeAndIsWaitedFor` followed a state by a file named `witness`, and now by `feeds`.

**Cost.** None. A stranger's file with one of the state's own names, such as `store`, is still taken for the state's.
