# A client waited while its only node had no link to the leader

**Found by** an earlier test, in which a write waited 4.9 s.

**How it showed.** Three real nodes. The link between the leader and one follower is cut, and both still reach the third. A client that reaches only that follower got no write saved until the link was back.

**Cause.** A node forwards writes, and asks for the position of a read, only over its own link to the leader. Without that link it also gets no entries.

**Fix.** The lead passes to a voter that reaches that follower, and every voter that the leader reaches (consensus/leftout.go). Acknowledgements already said whom a voter does not reach.
It passes only if someone waits at the follower, which says so in its pings. A client that finds no node with a leader keeps a read open at each, since it sends such a node no writes.

**Test.** `TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone` was the expected failure. Its write now waits 1.2 to 1.4 s. If the node has already given the leader up it waits 0.6 s more, or 27 s without the client's read.
The stories in `internal/lab/sim/leftout_test.go` hold a read to 2 s for cuts in either direction, and show that the lead settles.

**Cost.** One change of leader for such a cut, and the new one may be farther from a majority. Pings have two more traits, which nodes of 0.2.0 are not sent. In an outage each client has one read open at each node.

**Wrong turns.** The first form passed the lead whether or not anyone waited. The simulator's story "one link drops" demands no election for that, and rightly.
The second took a voter for lost if it sent no acknowledgements. One that answers pings and follows no leader would then have moved the lead for ever.

**What is left** keeps the name `own-node-cut-from-leader`. The client still waits if its node is no voter, if every heir would leave another voter out, during a change of nodes, or while a path overflows. So it does if that node, the leader or
the heir runs 0.2.0. Between distant regions the move can take over 2 s. The cure for all of these is to send frames by way of a third node, and every rule that judges a leader by its links would have to know of that detour.
