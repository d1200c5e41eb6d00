# In the simulator, a change of nodes after a recovery sometimes does not finish

**Found by** 100,000 new seeds of the simulator, from 770,001,000, at 19c52905.

**How it showed.** `TestSeedsWithARecovery` broke its rule `live-rejoin` on 25 seeds, first on 770003589.

**Open.** It has not been traced, so the fault may be the node's or the simulator's. It has not been tried on real nodes.

**Test.** `scripts/known-issues simulated-rejoin-after-recovery`.
