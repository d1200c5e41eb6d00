# A feed's cursor passed events in a JSON list that had no end

**Found by.** An independent test of the clients, by a model.

**How it showed.** `feed --json --cursor` was killed. Its output did not parse, and the next run began after those events.

**Cause.** The cursor moved after each span, while the one JSON value was still open.

**Fix.** For a list, the cursor moves once, after the list is closed and synced.

**Test.** `TestAListThatIsCutShortMovesNoCursor`, and the find's script.

**Cost.** A killed run of that form repeats all its events.

**Options and wrong turns.** The fix for the torn line had just been made in the same function, and missed this.
