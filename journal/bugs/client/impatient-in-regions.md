# A crowd of handshakes met the nodes as an outage ended

**Found by** the fault suite's `impatient` under the race detector, and left untraced ([loosened-tests](../../checks/loosened-tests.md)). A model traced it.

**How it showed.** With 5 voters in regions at 40 writes a second, writes waited up to 5.9 s after the majority was back.

**Cause.** Not the backlog, which was 350 writes. A client with no leader in reach started another handshake every 500 ms beside one that hung, at every node. A paused node's system
takes them all in, and so does a proxy in front of a cut. By our sum 26 clients left about 1,000 in 5 s. When the fault ended the nodes worked through them, and all cores were busy for 3.5 s.
The leader, elected 0.3 s after the majority's return, resigned 0.7 s later since no majority answered. The links took another 1.3 s to come back.

**Fix.** A handshake gets company only while it has not connected, or while the system still holds bytes of it that the other side has not acknowledged.

**Tests.** `TestHandshakesDoNotPileUpAtAPausedNode`; `TestADialThatGetsNoAnswerIsRepeated` holds what stays. `TestShortForm/impatient` has its regions under the race detector again.
A handshake that is lost after it was taken in has since got [one companion](../../decisions/dead-paths.md).

| `run --scenario impatient --regions 80ms --voters 5 --rate 40 --sessions 2 --duration 1ms`, built with `-race`, on 6 cores | worst wait, s |
|---|---|
| before | 1.65, 3.68, 3.65 |
| after | 1.04, 1.15, 1.27 |

Both builds had an early form of the [ration](../load/outage-backlog.md), and lacked the leader's rule against stray copies.

**Cost.** If only the node's answer is lost, or outside Linux any packet after the first, the handshake waits for TCP to repeat it, or for its timeout of 3 s.

**Options and wrong turns.** We first took it for the busy key of that scenario, but writes on other keys were as late. A dial that times out still leaves one dead handshake every 3 s.
A node could skip those whose caller has hung up.
