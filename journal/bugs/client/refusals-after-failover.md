# A refusal is late after a failover to a bare majority (open)

**Found by** the fault suite's `bare-majority`. [The account of that failover](../../decisions/failover-of-twelve.md) has the first runs.

**Cause.** The client confirms a refusal by sending the write through a second node, which costs another commit.

**No fix has been tried.** The second node could judge the write by its own committed state, which needs a new call.

Six cores cannot show the gain of that. In four runs, the worst write was a saved one: 8.8 and 15.4 s at the script's rate, and 3.2 and 3.4 s at 12,000 writes/s.

**Test.** The script `refusals-after-failover` is expected to fail.
