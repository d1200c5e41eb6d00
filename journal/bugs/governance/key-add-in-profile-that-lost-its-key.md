# A profile that had lost its writer key could not be mended

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `key add` into such a folder put a key on the ledger, exited 3, and did so at every repeat. With such a profile as `--as`, no governance command ran.

**Cause.** A profile that did not load counted as no profile. And loading needed the writer key, though these commands do not.

**Fix.** `key add` looks at the settings alone, and names the remedy before it writes. Work under the governance key loads a profile without its writer key, so `key rotate` mends it.

**Test.** `TestAProfileThatLostItsWriterKey`.

**Cost.** None.
