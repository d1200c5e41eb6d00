# After a time on 0.2.0, the note of a missed file vouched for remnants that were not there

**Found by** an independent test of the ledger's files on real processes, by a model.

**How it showed.** The newest archive file was moved away on three nodes, which left `0.missed`. They went back to 0.2.0, saved 4,500 entries,
and were upgraded again. The files were put back, as the manual allowed, and those entries were lost, in 3 of 3 runs.

**Cause.** 0.2.0 leaves the note alone, keeps no remnants for it, and removes those that it finds. No start checked what the note vouches for.

**Fix.** `Open` copies into remnants all that the stand-in of a noted file holds and no remnant covers (`completeRemnants`). Removing the note
instead would have needed a record of where its remnants begin, and would have left the operator with a file that must not be put back.

**Test.** `TestAStartMakesTheRemnantsBehindANoteWhole`, which also cuts the power at each change of that start.

**Cost.** While a note is there, a start may copy up to one archive file, of 262,144 entries, and needs the room for it. It copies each entry
once. Every start looks for one note for each archive file.

**Still open.** If it was 0.2.0 that missed the file, there is no note, and putting the file back destroys what 0.2.0 stored in its place
(`stand-in-of-older-release`, in `TestAFileThatAnOlderReleaseMissedCanBePutBack`). So does a put-back before this release has started again.
Copying every file with a hole at a start would cure the first. It was not tried, since it would burden each restart of a node that fetches history.
