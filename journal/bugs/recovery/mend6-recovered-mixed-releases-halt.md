# The manual promised that recovered nodes of two releases work together

**Found by** an independent test of the fix for recovered nodes' releases, by a model.

**How it showed.** 0.4.0 had made all four cards. With two new nodes on 0.4.0 and two on 0.5.0, nothing committed.

**Cause.** A recovered node of 0.4.0 admits only the releases on the cards. A sentence that came with the fix said otherwise.

**Fix.** Only that sentence has changed, since 0.4.0 cannot. Starting the other two on 0.5.0 is the cure. A second reader agrees, but `recover install` or `status` could name that cure. There is no test.
