# A monitor whose anchor lay in a lost range watched nothing

**Found by.** An independent review of earlier fixes on the real programs, by a model.

**How it showed.** Every node was "not checked" for good, with no word of the cause, and no round was compared with an earlier one.

**Cause.** No proof can begin inside a lost range, and the monitor remembered only checkpoints that extend its anchor.

**Fix.** It keeps the anchor, says why of every node, and remembers the newest checkpoint beside it. It goes back to the anchor if the range
returns.

**Test.** `TestAMonitorWhoseAnchorIsLostStillSeesAFork`.

**Cost.** None. The second checkpoint lasts only as long as the process.

**Options and wrong turns.** Moving the anchor past the loss would let a majority escape it by claiming a loss.
