# The rotation of a revoked key gave a key that could only read, and said nothing

**Found by** an independent test of dual control, by a model.

**How it showed.** A bank revoked a key, changed another key's limits, and mended the profile with `key rotate`. That exited 0, and every write was then `not-permitted`.

**Cause.** Each change of controls emptied the limits of all revoked keys, to save room.

**Fix.** From version 5 a revoked key keeps its limits. At most 16 keys of a member have lists, and the oldest revoked ones make room, so the roster's bound stays.
The emptying also kept two copies of a profile from each getting the limits, and then approving each other's writes. So a rotation now takes them from the revoked key in the write that
gives them to the new one, as it does from a live key. Whenever a rotation leaves a key that can only read, as it still may under version 4, the command says so and names the cure.

A key that was revoked before the member had any controls has no limits to keep. Its rotation gets that message too, and not the right to do everything.

**Test.** `TestARevokedKeyKeepsItsLimitsUntilTheyAreMoved` fails under the old rules. `TestARevokedKeysLimitsGoToOneRotation` runs on real nodes.

**Cost.** Under version 4, taking all limits from a revoked key that still has some is "not now" where it was refused.
