# A node stopped at its start, because it still held its own port

**Found by** CI: two drills of a recovery, under the race detector.

**How it showed.** A new voter exited with "bind: address already in use". In one of the two logs its replay had taken 250.96 ms.

**A wrong guess.** The message suggested that two test networks had been given one port. The lab's claims on ports proved sound.

**Cause.** Since [a long replay carries detours](../client/core7-replaying-node-is-no-guide.md), a node stands by at its port once the replay has lasted 250 ms, and opens the port anew afterwards. `accept` left the closing to a goroutine. If the replay ended just then, `accept` returned before that had run. `standBy` closed its own descriptor as well, but the process that watches for the node's death holds a copy, and only `accept`'s listener shuts that down.

**Fix.** `accept` returns only once the port is free. The second close is gone.

**Where else.** Every use of the node's TCP port goes through `accept`: mending, waiting for a volume or for a vote on the release, and a session that ends for a snapshot. They had the same race, far more rarely. The UDP socket is closed before its `Run` returns. The port for metrics is opened once.

**Test.** `TestThePortIsFreeOnceAcceptReturns` failed five times of five on the old code. Pausing real nodes in their replay, 500 times, did not hit the moment on either code.

**Cost.** None.
