# When a client goes back to a node

## The problem

On separate machines, 0.5.0 bore the loss of a region in 1.4 s, and its return in up to 2.96 s. The cause had only been inferred.

We traced the new scenario `return`: six voters in three regions, 25,000 writes/s, and one region away for 8 s. All clocks ran four or five times slower, so that a few cores could carry the load.
Each node logged its commit point, and each client its choice of node and its answers. The trace showed two faults of the client, and none of the leader.

1. **After a restart, new writes stood still.** The near node came up with no leader to name. The client took that for an election, and held its writes for a grace of 0.3 s, though its far node was serving. It did so again for each node of the region.
2. **After a heal, the client went home at once.** The node named its leader with the first heartbeat, while it lacked 190,000 entries. The client recalled its writes from the far node too. Excerpts then answered the saved writes, but each refusal, and every write behind one, waited for the node's own state.

The leader's feeding did not hold up commit. While it sent 200,000 entries in about a second, the other regions' worst waits rose by 20 to 45 ms.

## What we chose

A node that fails while another serves the client is *away*. It is neither the entry node nor a choice for reads until it has confirmed a linearizable read as soon as the entry node does. Such a read needs just what a write needs: a way to the leader, and all that has been committed.
After an outage of the whole ledger no node is away, since none is ahead of another.

| worst wait of the returning region's writes, ms | just before the return | during it |
|---|---|---|
| a restart, as it was | 570 | 995 |
| a restart, now | 490 | 531 |
| a heal, as it was | 576 | 910 |
| a heal, now | 530 | 561 |

These are single runs, and the second pair has [quicker refusals](second-opinion.md) too. With exact time on fake nodes, `TestANodeThatComesBackCostsItsClientNoTime` allows no write to be 5 ms later than before.

## The other options

- **The node names no leader until it has caught up.** That would help old clients too. But after an outage every far node trails, and must still take writes, since the way past it is no better. The node cannot tell the two cases apart, and the client can.
- **The rule for a node that had stalled.** It takes a node back once a probe needs under 300 ms more than the path. That lets a node in while it is still 0.4 s behind.
- **A fixed bar, from the round trips that the client has measured.** A read costs a trip to the leader and the leader's trip to a majority, which the client cannot work out. A neighbour in the far region would never have passed.

## The same evidence for leaving

A client never left the leader for a stall, since the others would only forward to it. That missed a slow path between the client and the leader, and a delay that grew gradually left writes late for good.
The leader is now probed like any node. A node that answers late is left only if it confirms a read at least 100 ms after another does, so a ledger that is slow everywhere moves no client.

We kept the race of neighbours. It is the only rule that sees a node which stops for 250 ms of each second, and its test shows that loss.
