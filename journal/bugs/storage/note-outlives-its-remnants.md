# After a time on 0.2.0, the note of a missed file vouched for remnants that were not there

**Found by** an independent test of the ledger's files on real processes, by a model.

**How it showed.** The newest archive file was moved away on three nodes, which left `0.missed`. They went back to 0.2.0, saved 4,500 entries,
and were upgraded again. The files were put back, as the manual allowed, and those entries were lost, in 3 of 3 runs.

**Cause.** 0.2.0 leaves the note alone, keeps no remnants for it, and removes those that it finds. No start checked what the note vouches for.

**Tried, and undone.** A start copied into remnants all that the stand-in of a noted file held and no remnant covered. The tester's script then held. But another independent test showed that this
[could keep every node from starting](start-fills-ledger-volume.md), after a step that the manual allows. It also showed that one damaged bundle ended the copy in silence, so that the put-back still lost entries.
Removing the note instead needs a record of where its remnants begin, and was not tried. The manual forbids the put-back after a time on 0.2.0.

**The same kind.** If it was 0.2.0 that missed the file, there is no note, and putting the file back destroys what 0.2.0 stored in its place.

**Test.** `TestAFileCanBePutBackAfterATimeOnAnOlderRelease` and `TestAFileThatAnOlderReleaseMissedCanBePutBack` are expected to fail, as `stand-in-of-older-release`.

What stayed open here was closed by [packs](../../decisions/packs.md).
