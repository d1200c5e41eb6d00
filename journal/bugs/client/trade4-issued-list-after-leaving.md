# The list of issued bills was refused to a leaver, and left its bills out for its successor

**Found by** an independent test of trade, by a model.

**Cause.** `Issued` scanned the bills under one name. The node let a leaver scan only its held and awaiting lists.

**Fix.** `Issued` goes through every name in which the member acts, and a leaver may scan the bills under those names.
A page is exactly the state at one position, so each carrier's bills come on pages of their own.

**Test.** `TestTheListsOfALeaverAndItsSuccessorAreWhole`, which failed before the fix.

**Cost.** Each page of that list reads the roster first.
