# A token that gives its public key as a bit string could not be used

**Found by** an independent test with a mock of such a token, by a model.

**How it showed.** `member key add` said that the key which it had just made was not an Ed25519 key. Each try left a key on the token.

**Cause.** `session.public` knew the bare key and an octet string.

**Fix.** `barePoint` knows the bit string too. The three forms differ in length, so none can be taken for another. A new key must still sign before any file names it.

**Test.** `TestTheFormsOfAPublicKey` is of the new function, so only the tester's script has shown the bug. That now holds.

**Cost.** None.
