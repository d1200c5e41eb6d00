# A new connection over a very slow path takes more than the bound (a limit)

The known issue is `slow-leader-and-firewall`. It was listed as a bug, and had two parts.

**The case.** Every link of one node, which leads, has gained 185 ms each way, so a round trip takes 550 ms. A client reaches only that node, and a firewall forgets their connection.

**The sum.** All of these cross the slow links, one after another.

| step | round trips | ms |
|---|---|---|
| TCP's handshake | 1 | 550 |
| TLS 1.3's handshake | 1 | 550 |
| the write and its receipt | 1 | 550 |
| the node's commit or, once it has lost the lead, its way to the next leader | 1 | 550 |
| in all, with no time to notice the loss | 4 | 2,200 |

So no timer cures it once a round trip takes over 500 ms. Early data in TLS would save one round trip, but noticing the loss takes at least one too.
A spare connection is forgotten with the first, and a detour begins with a connection to the same node.
Only a protocol over UDP would pass the firewall again with no handshake, and clients must work where UDP is blocked.

The client's timers add about 1 s to that sum. They are the same as on a sound path, where they fit the bound.

**The other part** was a firewall that forgot all connections just after a leader's death, [seen once and not traced](../../checks/record-of-0.4.0.md). It stays a bug, under `faults-in-a-row`.

**Test.** `TestAForgottenConnectionToASlowLeaderFitsTheBound` checks the sum, and that the whole chain does not grow.

## A second reading

Another model checked the sum. It holds at 550 ms, but it does not cover the whole issue.

- The test's timers come to 660 ms. With four round trips the bound thus breaks from 335 ms on, and from 243 ms on with the commit that the test adds. Up to 500 ms the timers are to blame, and not the links. A link of 380 ms even [counts as connected](../../../docs/promises.md#what-up-and-connected-means). So that range is a bug. It was worked out, and not played.
- The fourth round trip is slow only if the node's own links are. If only the client's path is slow, the limit begins at about 600 ms.
- TCP Fast Open and early data together would save two round trips. A firewall may drop the first, and Go's TLS lacks the second, so neither is a fix to rely on.
