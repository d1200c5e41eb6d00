# The printed repeat saved another value

**Found by.** An independent test of the commands, by a model.

**How it showed.** Under dash, a value of several lines was saved as `${\012...`. A value from a pipe was saved as empty.

**Cause.** `shellQuote` used `$'...'`, which dash lacks. The repeat named a file, and nothing tied it to what had been read.

**Fix.** Words are quoted with plain quotes and `printf`. A write that reads a document, a value or an action adds `--input DIGEST` to its
repeat, which is a wrong call with any other bytes.

**Test.** `TestAPrintedRepeatSavesTheBytesThatWereGivenOrNothing`, and the find's script.

**Cost.** A repeat with a line end in a value spans several lines.

**Options and wrong turns.** A line end cannot come from `printf`, since a shell drops it from the end of a substitution. A proposal that
fails before it has read its files has no digest, and has sent nothing. A bulk issue had none at first, which was wrong:
[bulk-repeat-not-tied](../trade/bulk-repeat-not-tied.md).
