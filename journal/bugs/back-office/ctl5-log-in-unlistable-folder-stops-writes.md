# A gateway sent no write if it could not list the folder of its empty log

**Found by** an independent test of [the fix that syncs the log](lead4-write-log-lost-in-power-cut.md), by a model. That fix caused it, so no release had it.

**How it showed.** The log lay in a folder of root's with mode 0711. After a rotation, every write got 503.

**Cause.** The gateway syncs the folder of an empty log, and that takes leave to read the folder.

**Fix.** Where it may not, it syncs only the file. Whoever made the file there answers for its name.

**Test.** The script `ctl5-log-in-unlistable-folder-stops-writes`, which failed before the fix. CI runs it.

**Cost.** None.
