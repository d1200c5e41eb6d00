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
After an outage of the whole ledger no node is away, since none is ahead of another. Nor is any while the client has a write that is 2 s old.

| worst wait of the returning region's writes, ms | just before the return | during it |
|---|---|---|
| a restart, as it was | 570 | 995 |
| a restart, now | 490 | 531 |
| a heal, as it was | 576 | 910 |
| a heal, now | 530 | 561 |

These are single runs, and the second pair has [quicker refusals](second-opinion.md) too. With exact time on fake nodes, `TestANodeThatComesBackCostsItsClientNoTime` allows no write to be 5 ms later than before.

On separate machines, with twelve voters at 25,000 writes/s, we then restarted the far region once and healed a cut around the leader's region once.
The returning region's worst wait was 457 ms after the restart, against 447 before it, and 402 ms after the heal, against 392. The other regions' rose by up to 80 ms.

## What went wrong at first

Our first version did worse in the scenario `narrow`, where the pipes are far too narrow for 10 s. New writes waited up to 9.5 and 2.6 s after they had widened, against 5.0 and 1.5 s. The trace showed three causes.

- Clients that had fled across the full pipe stayed there for seconds, since their near nodes trailed and so failed every probe. A backlog now ends the test.
- Every client left a node that said "busy", and took the crowd along. Now only a client with a few writes does.
- Clients left the leader by chance, about 20 times a run, since probes differ widely while the ledger is slow. The leader's must now take twice as long as another's, and 300 ms more.

Those runs were on three crowded cores, and their worst waits vary from 1.5 to 9 s with no change of code. So the counts of moves told more than the waits did.
As kept, one run had nine moves and a worst new write of 1.74 s. Two with all these changes turned off had eight moves each, and 1.78 and 2.44 s.
On two cores, with the second cure but not the third, two runs of six collapsed for minutes, and in the one whose report we kept, even a bare echo took 6 s. We did not try the old client there.

## The other options

- **The node names no leader until it has caught up.** That would help old clients too. But after an outage every far node trails, and must still take writes, since the way past it is no better. The node cannot tell the two cases apart, and the client can.
- **The rule for a node that had stalled.** It takes a node back once a probe needs under 300 ms more than the path. That lets a node in while it is still 0.4 s behind.
- **A fixed bar, from the round trips that the client has measured.** A read costs a trip to the leader and the leader's trip to a majority, which the client cannot work out. A neighbour in the far region would never have passed.

## The same evidence for leaving

A client never left the leader for a stall, since the others would only forward to it. That missed a slow path between the client and the leader, and a delay that grew gradually left writes late for good.
The leader is now probed like any node. A node that answers late is left only if it confirms a read well after another does, so a ledger that is slow everywhere moves no client.

We kept the race of neighbours. It is the only rule that sees a node which stops for 250 ms of each second, and its test shows that loss.
