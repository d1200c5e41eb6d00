# Archive files that were away for one start stayed lost when they were put back

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The `.entries` files were moved away on all three nodes, for one start.

1. On a ledger with an accepted loss of entries 0 to 31, `status` then called 32 to 896 lost, with every byte back on every disk.
2. After a kill under load, that start made a new file of the same name for the log's entries, and let go of the log. The old file replaced the new one, and every node stayed at `opening`.

Ten of the tester's 82 random walks failed.

**Causes.** `reclaim` gave up a hole at its first bad bundle, and the new hole had merged with the old one. And the file that stands in for a missing one was the only home of later entries, though the obvious cure destroys it.
A third cause turned up in reading: saving a hole, or filling one, dropped a log that was missing too.

**Fix.**
- `reclaim` takes every run of bundles that the disk has.
- Before a base lets go of entries that went into a file with a hole, they are also kept in a remnant, beside the log. A remnant now fills any part of a hole, teaches the hashes that an older index lacks, and goes only once the archive gives its positions back.
- A file that is replaced, or that grows by itself, is written after its last record, not where the file before it ended.
- While the log is missing, the base stays where it is and only its holes change.

**Not chosen.** Another name for the new file would hide it from 0.2.0. A hard link would not outlast `cp`. Keeping the log works only while nothing is written.

**Tests.** `TestABundleThatIsLostHidesNoneThatIsPutBack`, `TestAnArchiveFileThatIsPutBackCostsNoLaterEntry`, `TestARemnantStaysUntilTheArchiveGivesItsEntriesBack` and `TestAHoleDoesNotGiveUpAMissingLog`. All four failed before.
Both forms of the tester's script pass. Of the walks with seeds 1 to 82, four then still failed, by [another cause](snapshot-gives-up-missing-log.md).

**Cost.** A node with a hole in its newest archive file, which includes a joiner, writes that file's further entries twice: 262,144 at most. Beside a loss that stays, the second copy stays too. The effect on latency was not measured.

**Later fixes.** [A file whose index is gone for good](archive-put-back-without-index.md), and [one that is put back over a whole file](archive-put-back-destroys-later-writes.md).
