# A small backlog is late when a bare majority returns beside wiped nodes (open)

**Found by** the fault suite, in [a final run of 0.4.0](../../checks/release-0.4.0.md), which waited 2.57 s. A model repeated it at 19c52905, and 11 writes waited up to 2.70 s after the same faults. That was on 12 cores, at a load average of 39.

**How it shows.** Five of twelve voters are wiped, and the leader is cut off for 4.5 s. When it is back, 5,293 writes wait, and a commit needs all seven sound voters.

| seconds after the heal | |
|---|---|
| 0.62 | The last needed link is up. |
| 0.95 | The same leader is elected. |
| 1.19 | The first write is saved. |
| 2.02 to 2.10 | All six sound followers find the leader silent. No election follows. |
| 2.47 to 2.72 | Four of the wiped nodes, which have been catching up, are confirmed. |
| 2.70 | The last write is answered. New writes took 1.55 s at most. |

**Cause.** Links and the election leave 0.8 s for the backlog, and it took 1.5 s. The leader's silence suggests that it was starved beside the wiped nodes, but that was not shown. No fix was tried.

**Test.** The script `backlog-beside-wiped-nodes` is that run. CI leaves it out for its length.

[The changes to the drain](../../decisions/cold-start.md) have not closed it: one run on 8 cores, at a load average of 20, gave 2.74 s. Its last write left the client only 1.9 s after the heal, so the client's window for old writes is the next thing to trace.

A later run on six cores, at a load average of 32, gave 2.51 s. The first write was saved 1.3 s after the heal, and the worst again left its client only after 1.8 s.
