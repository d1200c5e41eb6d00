# In the simulator, a recovery has chosen a base without a root entry that a pooled disk held

**Found by** 100,000 new seeds of the simulator, from 770,001,000, at 19c52905.

**How it showed.** `TestSeedsWithARecovery` broke its rule `best-base` on 1 seed, first on 770003301.

**Open.** It has not been traced, so the fault may be the node's or the simulator's. It has not been tried on real nodes.

**Test.** `scripts/known-issues simulated-base-omits-a-root`.
