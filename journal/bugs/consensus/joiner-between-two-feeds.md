# A far joiner never caught up, and a change of nodes waited for good

**Found by** the fault suite: `run --scenario mixed --seed 430078 --voters 5 --rate 3000 --regions 80ms --duration 150s`, on 4 cores. It broke `recovers` in 3 runs of 3, one of them at 5efb4a1. The commit before the fix stalled too.

**How it showed.** The joiner stood still at one position for minutes, even with no load. Every 1.6 s the leader logged that the supplier no longer supplied it.

**Cause.** The leader gives a supplier 500 ms, then feeds the node itself for 1 s, and then names a supplier again. Neither feed got anywhere in its turn. Why each was so slow was not traced.
The node asks again every 250 ms, so copies of one answer may fill the link.

**Fix.** The leader's turn doubles with each failure, up to 32 s. In the first run with that the supplier failed four times, and the joiner was confirmed after 22 s. [The later runs](../links/slow-links.md#with-fences) are listed with the others.

**Test.** `TestLeaderKeepsAJoinerLongerEachTimeThatASupplierFails` shows the doubling, and not the stall.

**Cost.** After several failures of suppliers in one term, a far node's own copy crosses between the regions for up to 32 s at a time.

**Wrong guess.** Tests had run on the same cores beside the first run, and were blamed. Two runs with none stalled too.
