# Two laws of trade excused more than a successor's presentation

**Found by** an independent reading of changed tests, by a model.

**How it showed.** After a succession, any member could hold a leaver's presented bill, if the customer matched. And a holder could go untold of a drawing's event with no succession at all.

**Cause.** The laws guessed from the rows whether a successor had presented the bill. The rows do not say who signed, and the explorer blanks out the presenter of a drawing that has ended.

**Fix.** The explorer remembers which successor has presented each bill from its own hands, until the lock ends. Only that member may hold it, and only that drawing's events are excused.

**Also.** `TestEverySequenceOfEvents` had begun to panic, because the rules now read a row for filed calls that its state did not know. These worlds file nothing, so the row is absent.

**Test and cost.** That test passes under the narrower laws. The rules did not change.
