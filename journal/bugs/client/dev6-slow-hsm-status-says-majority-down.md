# With a very slow HSM, `status` said that a sound network had lost its majority

**Found by.** An independent test of the fixes for HSMs, by a model. 0.4.0 does the same.

**How it showed.** At 500 ms for a signature, `status` called nine of 12 voters down, and pointed to `recover`.

**Cause.** Each handshake needs a signature, and most did not get theirs within the survey's time. The failure of the client's own key was counted as the node's.

**Fix.** Such a node is unheard. If the nodes that were heard are no majority, `Status` gives no verdict, and fails with `cannot-sign`.

**Test.** `TestStatusBlamesNoVoterForASlowKey`, which fails on the old code. The script and its control hold.

**Cost.** With such an HSM, a command's `status` may need another profile.
