# An export refused a new volume, or its own leftover

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A folder with only `lost+found`, or with the draft of a run that was killed at once, was "neither empty nor an export".

**Cause.** `claim` wanted no name at all.

**Fix.** It passes over those two.

**Test.** `TestAnExportBeginsOnANewVolumeOrAfterAKill`.

**Cost.** None.
