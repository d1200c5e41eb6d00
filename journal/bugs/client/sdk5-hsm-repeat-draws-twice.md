# The repeat that a command printed while its HSM was away was a new write at each run

**Found by** an independent test of the clients, by a model. A job that ran the repeat twice drew on a credit twice.

**Cause.** The reference was drawn by the action, which never began if the key could not sign.

**Fix.** `writing` demands the flags that pin the write. An event gives `--ref` or `--attempt`, and a dossier gives its `--ref`. A bulk issue needs none, and writes of governance drew theirs beforehand already.

**Test.** `TestAMemberKeepsItsKeysInAnHSM` demands both flags, and failed before the fix.

**Cost.** None.
