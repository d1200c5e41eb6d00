# A `member create` or `node create` that was killed left a folder that it would not use again

**Known from** the fix for a full disk, which covered only that cause. A model then killed both commands at each system call that touches a file.

**How it showed.** After 35 of 68 kills the same command failed, for example with `holds another key`. A kill could also leave an empty `platform.key`, which no later node could use.

**Cause.** The keys, the settings and the card are several files, and nothing told the remains of a try from keys in use. The platform's key was written in place.

**Fix.** Both commands first make and lock `card.unfinished`, and end by renaming that to `card.json` (`founding/folder.go`). While it is there no card names the keys, so the next try replaces them. That also does the work of the tidying after a full disk, which is gone.
The copy that `--salt-from` makes now comes before the card. The platform's key is linked into place. None of 61 kills blocks the command now.

**Also fixed.** Either command wrote over the card of a folder of the other kind. They now refuse any folder with a card, or with keys that are not those of an unfinished try.

**What was not built.** Going on with the keys that are there would need no mark. But a member that replaces stolen keys, in a folder that has lost its settings, would get the stolen ones again.

**Tests.** `TestACreateThatIsKilledHasFinishedOrCanBeRepeated`, `TestACreateThatFailsAfterItsKeysCanBeRepeated` and `TestACreateReplacesNoKeysThatMayBeInUse`.

**Cost.** A new platform's folder needs a file system with hard links. What an earlier release left must still be removed by hand.
