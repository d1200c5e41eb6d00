# A feed glued an event to a torn line

**Found by.** An independent test of the feed, by a model.

**How it showed.** After a full disk, the next run appended the repeated event to the part of a line, and the cursor passed it.

**Cause.** `printFeed` assumed that the file ends in a line end.

**Fix.** Each run begins a new line unless it can read that the file ends in one. The manual's example, `--exec 'cat >> events.jsonl'`, had
the same fault and synced nothing, so it is replaced.

**Test.** `TestAnOutputThatIsAppendedToKeepsWhatItHeld`, and the find's script.

**Cost.** None. Where the output cannot be opened for reading, as on macOS, each run that appends begins with an empty line.

**Options and wrong turns.** Cutting the torn piece off was rejected: the command cannot know that the piece is its own.
