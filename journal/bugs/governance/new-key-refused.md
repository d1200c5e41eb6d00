# A node that lagged refused a new key for good

Suspected by a model that read the code, and first shown by the test below.

**How it showed.** A read at a named node, and `Status`, gave `Refused` for a key that had just been added, if the nodes in reach had not
heard of it.

**Cause.** "Forbidden" was said from the node's own roster, however old. The client doubted it only from a follower that it had not named.

**Fix.** Before a node forbids a read under a key that it has never listed, it catches up as for a linearizable read. If it cannot, it says
that it has no leader. A member's key that is listed as revoked is forbidden at once.

**Test.** `TestANodeThatLagsRefusesNoNewKey`.

**Cost.** Without a majority, an unknown key gets "not now" in place of "forbidden". Anyone can now make a node ask the leader, so such
calls wait for a shared tick of 20 ms, four to a connection. Nodes of 0.2.0 answer as before.
