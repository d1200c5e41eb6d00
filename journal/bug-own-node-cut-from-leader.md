# A client waits while its only node has no link to the leader

**Found by** an earlier test, in which a write waited 4.9 s. It was a line of the README with no test.

**How it shows.** Three real nodes. The link between the leader and one follower is cut, and both still reach the third. A client that reaches only that follower gets no write saved until the link is back.

**Cause.** A node forwards writes, and asks for the position of a read, only over its own link to the leader. Without that link it also gets no entries, so it could prove nothing. It tells its clients that it knows no leader.

**Open.** `TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone` is the expected failure `own-node-cut-from-leader`. No fix was built. These were weighed:

| design | against it |
|---|---|
| The follower forwards to another voter, which returns the verdict with an excerpt. | Most actions first read their document, and reads would still wait. |
| The node carries its clients' connections to other nodes. | It mends reads too, and needs no trust. But it takes members past a firewall that an operator chose, and to be in time it must dial during every election. |
| The lead passes to a voter that all can reach. | One follower's bad link could then cause elections, and there may be no such voter. |
| Frames between the two go by way of a third node, under both consensus and forwarding. | It is the whole cure. But elections judge a leader by its links, and each of those rules would have to know of the detour. |
