# After 300 ms of lost packets at the clients, writes waited up to 5 s

**Found by** an independent test of 0.4.0 under load, by a model.

**How it showed.** Twelve voters in three regions took 25,000 writes a second from clients far from the leader. Every 7 s the clients' packets were lost for 300 ms. Writes then waited 2 to 5 s, with no election and nothing in any log.

**Cause.** The near node's connection waited out TCP's timeout, so the client moved its writes to the far leader. That connection had met the same loss, and carried a few packets in each round trip. The client was soon back at its near node, but recalled writes only from a node that was lost, and a leader that is merely slow never is.

**Fix.**

- A client that moves to a node less than half as far away recalls what the far one still owes (`route`).
- If a write is 300 ms and a round trip late at a far node, a much nearer one is tried again at once (`regrets`). It is no longer avoided for 2 s, and a dial to it that hangs gets company. It must still pass a probe.

**Attempts that fell short.** The recall alone passed the find's case, at 1.58 s, but the test with fake nodes still waited 3.4 s. We first blamed the 2 s of avoidance. Ending that changed nothing: the wait was for a dial that had begun during the loss.

The first rule recalled from any node that was not equally near. With it, one run of the find's case failed, at 2.36 s. The machine's load was 218, two of the run's twelve cores were shared, and writes took 400 to 480 ms, not 180, before that loss began. That write was not traced.
The rule could also move writes between two far regions, from one cold path to another, and [the case that stays open](late-writes-open-in-0.5.0.md) took 4.6 to 6.2 s with it. So it now asks for half the distance.

**Where else.** Reads are put to a second node after 400 ms, whoever holds them. Writes whose client has no nearer node to return to still crawl, which is that open case.

**Tests.** `TestAWriteThatCrawlsToTheLeaderIsSentAgainAtTheNearNode` failed on the old code. The find's case took 5.04 s just before the fix. With the final rule it took 1.09 s, and 0.99 s in a run with tracing.
Nothing proves that this was the cause of the soak's waits of 8 s. The fault suite now keeps the attempts at each slow write, so the next soak can tell.

**Cost.** Each return from a far node sends at most a window of writes twice. Their callers may see `Duplicate`, or `MayBeSaved` with a "not now".
