# The rotation of a revoked key that was never limited gave one that could only read

**Found by.** An independent test of [the earlier fix](trade4-rotation-drops-limits.md), by a model.

**How it showed.** A key from before the member's controls was revoked, and another key's limits changed. The rotation then gave no rights, with a warning.

**Cause.** Such a key has no lists, and only lists were kept.

**Fix.** From version 5, a change of controls first spells such a key's rights out as lists. A key that was revoked before the member had any controls still keeps nothing.

**Test.** `TestARevokedKeyThatWasNeverLimitedKeepsItsRights`. The find's script failed on the old code, and now holds with its control.

**Cost.** None.
