# A slow relay was kept

**Found by.** Measurements [between regions](../../decisions/between-regions.md), by a model.

**How it showed.** A region's p99 reached 1.3 s. In the simulator a write took 450 ms behind a relay whose links had gained 180 ms.

**Cause.** The leader left a relay only for silence or loss.

**Fix.** New entries go through a neighbour while the relay's acks are 125 ms longer under way than that one's. Nothing is sent again.

**Test.** `TestARelayThatIsSlowerThanItsNeighboursIsReplaced`.

**Cost.** None seen. A relay that adds less is still kept, as is one that is only short of CPU.
