# Entries that every log still held were called lost, and then dropped

**Found by** an independent test of leads from reading the code, by a model.

**How it showed.** All nodes got the same damage in a recent part of the archive. `status` called the entries lost though they were in every log and in memory.
A clean restart, or more load, then lost them for good.

**Cause.** A hole was filled only from peers, peers read whatever was archived from the archive alone, and `moveBase` released the log without looking at its replacement.

**Fix.** The window keeps every bundle until a base has secured it. Before a base is saved, `secureArchive` checks the files' names, syncs, reads all that was archived since
the last base past the page cache, and stores again from the window what fails. So damage that nobody has noticed is covered too. After three rewrites in vain the node stops with the cause, and
keeps its log. Each inspection closes the holes that the window can fill, and `Extract` gives peers what the window holds.

**Tests.** `TestTheLogIsNotReleasedForADamagedArchive`, `TestAHoleIsFilledFromMemory` and `TestTheLogIsKeptIfTheArchiveDoesNotReadBack`. All failed before. The find's script and
its control exit 0.

**Cost.** Every archived byte is read from the disk once, in pieces of 256 KiB, off the path of a commit. The window can exceed its 32 MB while the upkeep is overdue; the log's frames
held those entries in memory already.

**Side effect.** Damage to entries that a running node still has in memory no longer makes a lasting hole. A test that wants one must stop the node first, or damage older entries.
