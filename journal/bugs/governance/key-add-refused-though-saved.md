# `key add` called a saved write refused, once its key was revoked

**Found by** an independent test of the clients, by a model.

**How it showed.** `key add` of the same folder after `key revoke` exited 1 (2 of 2), though the manual promises the first receipt at any time.

**Cause.** `AddWriterKey` returned `Refused` beside the receipt.

**Fix.** The repeat gives the first receipt, and says that the key has been revoked. An unfinished `key add` or `key rotate` whose new key was revoked meanwhile draws another.

**Test.** `TestChangesOfKeyBesideOtherRuns`. **Cost.** For such a key `AddWriterKey` returns `WrongCall` beside the receipt, under the same rule.
