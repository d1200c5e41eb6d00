# `bill dossier` exited 2 after it had saved its certification

**Found by** an independent test of the clients, by a model. The reader's nonce was then used up.

**Cause.** The command did not try its output's folder first, and a failure to write the file was not marked as coming after a saved write.

**Fix.** It tries the folder before it asks any node. If the file still cannot be written, it exits 3, says where the certification is saved, and prints the repeat with its `--ref`.

**Test.** `unwritableDossier` in `TestWhatIsToldOfAWriteStands`, which fails without the fix.

**Cost.** None.
