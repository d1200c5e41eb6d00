# A client stays with a node that keeps saying "busy"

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

**Fix.** A node that has turned a new write away counts as silent until it answers one, through the pauses too. A full path excuses that for 0.9 s, where it excuses a node that holds the writes for 4 s.
To count the silence alone would have left 4.5 s. The rule holds only for a client with about twenty writes or fewer, since [a crowd that leaves](../../decisions/going-back.md#what-went-wrong-at-first) fills the path further.

**What remains.** In the last two rows the node saves some writes, so the client stays. To leave then risks [keeping a full path full](../links/full-link.md#causes-that-are-fixed). Those waits belong to `full-link`.

**Test.** `TestClientLeavesANodeWhosePathIsFullAndWhichKeepsSayingBusy`.
