# An empty log file passed for the log that had come back

**Found by** an independent test of [the kept base](snapshot-gives-up-missing-log.md), by a model. Two fixes that were written side by side caused it.

**How it showed.** A node with an empty `1.log` and no state installed a snapshot, undid it, and fetched another, for ever.

**Cause.** One place took a log of empty files for missing, and the other took it for present.

**Fix.** Both ask `log.absent`.

**Test.** `TestAnEmptyFileIsNoLogThatHasComeBack`, seen to fail without the fix.

**Cost.** None.
