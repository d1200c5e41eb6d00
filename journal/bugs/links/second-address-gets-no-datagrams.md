# No datagrams passed to a machine's second address

**Found by** running nodes on machines with two addresses.

**How it showed.** Nodes that listened on the second address sent no datagrams. With nodes that listened on all addresses, and were dialled at the second, datagrams passed one way only.
The links used their strands, so no write was late, but nothing told the operator why.

**Cause.** A channel takes datagrams only from the host at the far end of its TLS connection. The kernel chose the source of that connection, and that of the datagrams, separately.

**Fix.** Datagrams leave from this end's address of the connection. A socket on all addresses names it in a control message. A node that has dialled from an address on which it does not listen opens a free port there, for that link.
Answering to any host would have been shorter, but a dishonest peer could then aim a node's datagrams at a stranger.

**Test.** `TestDatagramsPassBetweenMachinesWithSeveralAddresses`.
