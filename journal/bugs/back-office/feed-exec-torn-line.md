# A feed's handler got a torn line

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** A feed was killed while it wrote to its handler. The handler stored a part of an event, and the repeat of that event was
joined to it.

**Cause.** The handler's input was a pipe, whose end looks the same after a kill. And a run with `--exec` did not begin a new line in its
output.

**Fix.** The input is a whole file, which has no name, before the handler starts. Every run begins a new line.

**Test.** `TestAHandlerGetsWholeLinesThoughTheFeedIsKilled`.

**Cost.** `--exec` needs a temporary folder that it can write to.
