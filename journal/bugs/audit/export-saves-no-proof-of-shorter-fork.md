# `export` saved no proof of a fork that was shorter than its folder

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** It said "the history has forked", and threw the certificate away. With the profile that had made the export it saw no
fork at all.

**Cause.** `Export.Holds` returned an error that was no `*Fork`. The profile's session rejected the shorter history.

**Fix.** `Export.Admits` makes the proof from the export's own receipt. `SeekFork` covers the session; see
[monitor-misses-fork-of-retired-set](monitor-misses-fork-of-retired-set.md).

**Test.** `TestAnExportProvesAShorterFork`, and the find's script.

**Cost.** None.
