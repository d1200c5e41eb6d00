# A rotation whose new key had been revoked could never finish

**Found by** an independent test of the clients, by a model.

**How it showed.** `key rotate` was killed before it revoked the old key, and the operator revoked the new one to undo it. Every further rotation was "not now", and the old key stayed live.

**Cause.** The repeat fetched the new key's receipt, and did not look whether that key was still live. One step earlier it did.

**Fix.** Both steps go through `AddWriterKey`, and take a fresh key in place of a revoked one.

**Test.** `TestARotationFinishesThoughItsNewKeyHasBeenRevoked`.

**Cost.** None.
