# A rotated log lost saved writes

**Found by** an independent test of leads from reading the code, by a model. The variant with a log that is cut short in place was a lead that nobody had run.

**How it showed.** On every node `*.log` was removed and an empty file made in its place, as logrotate does. Each node noticed, closed its sound log, and
opened the empty one. The saved write was gone, and nothing committed again.

**Cause.** `putBack` skipped every path that exists, though `StillAt` had seen that it led to another file. It also copied from the descriptor, which is
no help when the file itself has been emptied (`copytruncate`).

**Fix.** The log's live frames and the base are all in memory, so they are written from there. A file whose name no longer leads to it is put back when the ledger
closes, and a stranger that is not empty is kept as `NAME.replaced`. The descriptors are closed first, so that a full disk has the space. A frame that went into a
lost file still becomes the tip, since it may have erased others. Each inspection reads the first and last frame of each file back, and writes
again what is gone: see [log-damage-found-only-at-start](log-damage-found-only-at-start.md).

**Tests.** `TestAReplacedLogOrBaseIsPutBack` and `TestALogThatIsCutShortInPlaceIsWrittenAgain` in `ledger`. Both failed before. The find's script and its control exit 0.

**Cost.** None in format. A node that is killed in the half second before it notices has a damaged log, as before.

**Not taken.** An ending other than `.log` would keep such jobs away, but 0.2.0 could not open the folder again.
