# A backlog grows for as long as an overload lasts (open)

**Found by** the project's own measurements: [three nodes on one disk](../../measurements/an-old-ledger.md) with 100 million entries, and [150,000 writes/s between regions](../../measurements/regions-measured.md).

**How it showed.** 6.6 million writes timed out in the first, and 779,961 ended as unknown in the second. No answer was wrong.

**It still shows.** Neither of those runs was repeated. At fe35267, three nodes and the benchmark shared four busy cores, and 100,000 writes/s were offered for 9 s, one to a signature.
771,359 were saved, 27,907 timed out, and none was answered wrongly. No node grew past 518 MiB, and a write just after the load took 46 ms. So the backlog stays with those who make it, and the nodes recover.
But a majority was up, and writes took over 2 s.

**Cause.** More is offered than the cores or the disk can commit. No system can save all of that in time. What could be better is who waits: the oldest writes hardly move, and time out while newer ones are saved.

**Tried.** Nothing for this case itself. [full-link](../links/full-link.md#the-wait-of-90-s) traces the same overload, and has the attempts at another order of the backlog. [outage-backlog](outage-backlog.md) has those for a machine that is short of cores.

**Tests.** The scripts `full-link` and `peak-backlog` are expected to fail. None overloads a disk.
