# A refusal is late after a failover to a bare majority (open)

**Found by** the fault suite's `bare-majority`. [The account of that failover](../../decisions/failover-of-twelve.md) has the first runs.

**Cause.** The client confirms a refusal by sending the write through a second node, which costs another commit.

**That cause is fixed.** The second node now [judges the write by its own committed state](../../decisions/second-opinion.md). The case stays open, since its saved writes are late too on the cores that we have.

**Arithmetic.** At a round trip of 180 ms, `internal/budget` allows 650 ms to notice the fault, 700 to replace the leader and 370 to commit, which makes 1,720 ms.
The second commit brings that to 2,090 ms, or 2,270 if the second node is far. An answer from its own state would make 1,720 to 1,900 ms, but only from a node that has caught up, and here three of seven are 5 s behind.
Saved writes took 1.36 to 1.95 s in this case, so in the worst run even one far round trip would break the bound.

Six cores cannot show the gain of such a call. In four runs, the worst write was a saved one: 8.8 and 15.4 s at the script's rate, and 3.2 and 3.4 s at 12,000 writes/s.

**Test.** The script `refusals-after-failover` is expected to fail.

**On 16 cores** of a shared host, six runs of 0.6.0 waited 2.32, 1.98 and 2.98 s, and then with [two fixes for slow links](../links/creep-passes-for-a-queue.md#two-more-causes-from-a-trace) 2.17, 3.05 and 2.07 s.
In all six the worst write was a saved one, so refusals are no longer what breaks the bound. In most it had been told "busy" or "unknown" after the election, and was sent again.
