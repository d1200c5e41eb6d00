# A `key rotate` before `key adopt` left a profile that could never rotate

**Found by** an independent test of the clients, by a model.

**How it showed.** The early rotation exited 2. After `adopt`, so did every form of `key rotate` (2 of 2).

**Cause.** The rotation noted key 1 as retiring before it learnt that it could not sign. `adopt` renumbered the keys, and the note passed for an unfinished rotation.

**Fix.** `key rotate` and `key add` check the governance key's number before they touch a folder, and name `key adopt`. A note from before the adoption is ignored, which mends profiles that are stuck already.

**Test.** `TestAdoptingKeysAfterAnEarlyRotationOrAKill`. **Cost.** One more read of the roster for each change of key.
