# Outsiders could keep members and peers from connecting

**Found by** the project's own [review](../../checks/review.md), by a model.

**How it showed.** Outsiders that held the 256 connections for unknown keys kept out a member's new key, until the node had committed it. Worse, connections that never finished a TLS handshake, or a peer's greeting,
could fill the whole port. The node then closed every new connection at once, members' and peers' too.

**Cause.** Both limits turned the newcomer away, so whoever came first and sat still won.

**Fix.** At either limit, a caller that the node does not know gives way to the newcomer: the oldest, from the address that has most (`internal/node/lobby`). An IPv6 /64 counts as one address.
A listed node leaves the lobby with its handshake, and a client with its seat. A stranger's seat whose key has since been committed is not taken.

**Limit.** A flood from the member's own address, or from about as many addresses as there are places, can still close a connection before the node knows its key. It must open a whole lobby's worth in that time, and the client dials again.
No rule can do better, since until then the node sees nothing but an address and a key that anyone could have made.

**Tests.** `TestCallersThatNeverSayWhoTheyAreKeepNobodyOut`, on real processes; `TestOutsidersKeepNoNewKeyFromConnecting`; `TestTheOldestOfTheAddressWithMostGivesWay`.

**Cost.** On a full port, a pass over the addresses in the lobby for each new connection.

**Without the fix.** A review by another model took it out in five places, and one of these tests failed each time. They passed if a seated client or a listed node stayed in the lobby, where a flood would close it first. The test on real processes now holds one of each.
