# A busy node is not a far one

**The problem.** Thirteen voters on separate machines, 2 ms apart, were offered 120,000 writes/s. The lead moved, because the leader
seemed farther from a majority than its followers did. The new leader then had the same load, and the move had cost a pause.

## Why a busy node looked far

A round trip is the least of eight pings, a second apart. We had trusted that least to leave queues out. Under lasting overload no ping finds them empty, and it meets three.

| queue | how long it can be | what now leaves it out |
|---|---|---|
| The inputs of the ordered goroutine, at either end | 64 inputs, each up to 512 KiB of entries | Each message already carried the time at which it left its link. The node that pings subtracts its own wait. The node that answers adds its wait to the time that it echoes, so the wire is as it was. |
| A near link's reader, which checked each append before it read the next frame | The leader's window of 8 MiB | An append of over 512 entries waits in the queue that relays already had, and the reader goes on. Heartbeats overtake entries there too, as they always did on a far link. |
| The sender's buffer, the network, and the wait for a processor | Unknown to both ends | In a *surge*, which is a log that grows by over 5 MiB a second, a sample may shorten a round trip but not lengthen it. |

A round trip of 10 ms did more than move the lead. It made each follower "far", with a small first window, and had the followers send their signatures to each other.
The same wait also passed for a slow way back when clocks were compared, so it is taken out there too.

`TestALeadersOwnQueueIsNoDistance` and `TestQueuesInTheLinksOfASurgeAreNoDistance` each moved the lead before the change.

## Storage

A leader passed the lead when its syncs or its store trailed the others' by 250 ms. In a surge the leader has the most work, so its heir would trail as well. Only the rule for 1 s applies then.
We reasoned this, and saw such a move only on a starved host at the peak rate, where it still happens.

## On real processes

Twelve voters on 18 crowded cores were offered 250,000 writes/s, and saved 38,500 a second for 90 s. On a starved 32-core machine they were offered 440,000 in batches, and saved 69,000.
Each kept its leader. In the first the generator itself fell far behind, and we did not run the old code beside them, so they show little. On separate machines, 250,000 single and 600,000 batched writes a second were offered for 12 s each, and the lead stayed.

## Options that we did not take

- **Ignore every sample while a node's inputs wait.** On a crowded machine some input waits in every second, so a route that had really grown longer would never be believed.
- **Use the links' own measure of distance.** That ignores samples from 64 KiB of traffic on, which has the same fault at any steady load.
- **Answer pings on the link's goroutine.** A pong says what the log holds, which only the ordered goroutine knows.

A route that grows longer during a surge is noticed only once the surge ends. The rules for links that turn slow still apply meanwhile, since they go by single answers.

## Relays among near voters

A leader of 12 encodes, encrypts and sends each entry 11 times. At 250,000 writes/s that is over 2 Gbit/s. In a surge it now deals its near voters into three groups,
and sends each group one copy, by the rules of [relays between regions](relays.md). Nodes of 0.3.0 already pass on whatever names others.

With two groups, a relay that hangs would stop commit until the leader gave it up, after 125 ms. With three, the other two groups and the leader are a majority.
There are no spares in a surge, since a group shares one stream. Near saturation they had [gained only 3%](round.md). We have not measured what the relays gain by themselves.
