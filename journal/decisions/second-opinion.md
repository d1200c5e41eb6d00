# A refusal in one round trip

## The problem

A client takes a refusal from another member's node only if a second member's node agrees. It used to send the write through that node, which cost a second commit. Every later write on the same document waited for that too.
On separate machines, the slowest answer of most seconds took two round trips. A trace confirmed that these were the refusals.

## What we chose

The new call Review has the second node judge the writes by its own committed state. A neighbour commits at about the same moment as the entry node, so that takes about a millisecond.
If that node does not confirm every refusal, as with nodes of 0.5.0, the client sends the writes through a second node as before.
If it has not answered within 100 ms, it is most likely catching up, and the leader's opinion is asked beside that. So is the nearest node's, if the client has no second node near.

At first the client waited for a far opinion before it sent the writes again. In the scenario `dishonest`, where the node that it asks may have fallen silent, that raised the worst wait from 2.28 s to 2.88 s, twice.

With six voters in three regions at 25,000 writes/s, the slowest answer in a quarter of a second was typically:

| the client's region | before, ms | now, ms |
|---|---|---|
| 80 ms from the leader | 180 | 95 |
| 160 ms from the leader | 345 | 175 |

## Why it is as trustworthy

The second node's word never rested on the leader. It reviewed the leader's claim against its own committed state, and told what it found there. Review runs the same code, and only leaves out the claim.
It gives no answer but "refused", which holds in every later state, so an old state can only fail to confirm. The state must still reach the client's session, and the position that the first node has named.

The request is not signed. So it costs an HSM nothing, and the second node has no copy that it could pass on. A node answers only for the connection's own member, which could learn the same by writing.

## The other options

- **Send each write to two nodes from the start.** That doubles the work of every saved write, to help the few that are refused.
- **Have the client judge the write from checked reads,** as a preview does. That needs several rounds of reads, and has no rules for governance.
- **Let the entry node collect its neighbour's signature on the refusal.** That saves a millisecond, and needs a new signed format.
