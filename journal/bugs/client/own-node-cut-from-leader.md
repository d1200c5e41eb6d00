# A client waits while its only node has no link to the leader

**Found by** an earlier test, in which a write waited 4.9 s. It was a line of the README with no test.

**How it shows.** Three real nodes. The link between the leader and one follower is cut, and both still reach the third. A client that reaches only that follower gets no write saved until the link is back.

**Cause.** A node forwards writes, and asks for the position of a read, only over its own link to the leader. Without that link it also gets no entries, so it could prove nothing. It tells its clients that it knows no leader.

**Fixed** by the second design below: see [detours](../../decisions/detours.md). `TestAClientsOnlyNodeIsCutOffFromTheLeaderAlone` is a plain test. These were weighed while the bug was open:

| design | against it |
|---|---|
| The follower forwards to another voter, which returns the verdict with an excerpt. | Most actions first read their document, and reads would still wait. |
| The node carries its clients' connections to other nodes. | It mends reads too, and needs no trust. But it takes members past a firewall that an operator chose, and to be in time it must dial during every election. |
| The lead passes to a voter that all can reach. | One follower's bad link could then cause elections, and there may be no such voter. |
| Frames between the two go by way of a third node, under both consensus and forwarding. | It is the whole cure. But elections judge a leader by its links, and each of those rules would have to know of the detour. |

**The third was built, and undone.** In b20eeb6 a follower where someone waited said so in its pings, and the leader passed the lead to a voter that reached it and all the others. The write then waited 1.2 to 1.4 s.
A first form passed the lead whether or not anyone waited, and the simulator's story "one link drops" rightly failed. A second took a voter that sent no acknowledgements for lost.

An independent test, by a model, then showed that the fix was worse than the bug, which hurts only the member whose link is down:

- One member could pick the leader at will, with a firewall around its own node and one waiting write.
- One follower on a lossy or narrow line moved the lead again and again.
- The lead went to a voter behind a narrow line, six times in 50 s, and the sound majority's writes waited up to 5.6 s.
- It did not even help if the heir was far away, or had given way within the hour.

The objection in the table above had been right.
