# A client stays with a node that keeps saying "busy" (open)

**Found by** [half an hour of the fault suite between regions](../../checks/half-hour-between-regions.md), with waits of up to 5.8 s.

**Cause.** A node whose link to the leader has no room gives a batch back as "busy" after 0.6 s. If it says that its path is full, the client bears 4 s of silence before it goes to a distant node.
But between "busy" and the next copy the node owes nothing, so `checkFitness` counts its silence afresh. Any saved write does that too.

These are the worst waits with fake nodes, of which the near one answers after 0.6 s. Calls time out at 10 s.

| the near node | one write | 20 writes/s |
|---|---|---|
| always says "busy" | 0.8 s | 0.8 s |
| and says that its path is full | 10 s | 4.5 s |
| saves every third request | 0.8 s | 9.3 s |
| and says that its path is full | 1.8 s | 10 s |

In the third row it also confirms reads at once, which `investigate` takes for a node that drains a backlog.
The first two rows fit what the long run's clients were told, but that run was not repeated with a trace. Its waits beside deaf or wiped nodes have no known cause.

**No fix has been tried.** To count silence across the pauses would still leave 4.5 s. To leave sooner risks [keeping a full path full](../links/full-link.md#causes-that-are-fixed).

**Test.** `TestClientLeavesANodeWhosePathIsFullAndWhichKeepsSayingBusy` is expected to fail.
