# A leaver's unapproved instructions hid those of its successor

**Found by** an independent test of the clients, by a model.

**How it showed.** A carrier left with 100 filed issues. Its successor's checker then got an empty first page, and the console said that nothing was waiting.

**Cause.** The node merges the lists of both members. The client dropped the leaver's items only after the node had cut the page.

**Fix.** The client asks only for the stretch of that list which has the member's own instructions.
Changing the node would do as well, but nodes of two releases would then disagree in a checked read.

**Test.** `TestTheListsOfALeaverAndItsSuccessorAreWhole`, which failed before the fix.

**Cost.** None.
