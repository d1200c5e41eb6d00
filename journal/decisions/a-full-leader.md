# A full leader

**The problem.** On [twelve machines](../measurements/twelve-machines.md) of 8 cores, writes that are signed alone topped out at 150,000 a second, while a third of the leader was idle. The target is 250,000, and **it is still missed.**
The clusters and the tracer are those of [hops between regions](hops-between-regions.md), with all machines in one region. No run lasted 60 s, so no rate here counts as held.

## What the leader does

On the slower cluster, at 150,000 a second, the leader's process took 30 µs a write, or 4.6 cores. Signatures were 10 µs of that, the store 3.3, the ordered goroutine 3.2, answers 1.9, reading requests 1.7, the rules 1.6, the digest 1.3 and packs 1.0.
Its machine was 80% busy, since the tunnel and the kernel took 1.8 cores more. At that cost, 250,000 a second need 7.5 cores for the process alone.

The ordered goroutine ran for 48% of the time, but its turn was held for about 90%. So it was the limit after all, and spent nearly half of its time waiting. An ack waited 10 ms for it, and a write 60 to 100 ms in admission. Batches of 64 at 400,000 a second showed the same pattern.
An execution trace on the faster cluster, at 175,000 a second, showed what it waits for within Go.

| share of the time for which the ordered goroutine | before | with workers that yield, on five of nine threads |
|---|---|---|
| has been given the turn, and waits for a thread | 8.5% | 1.6% |
| waits for the desk's lock, or for a thread after that | 2.4% | 0.8% |
| waits for those who help with the digest and the tree | 1.8% | 1.4% |

Go queues a woken goroutine on its waker's thread. The waker was a worker that went straight on to its next batch, and there were as many workers as threads.
We take the rest of the waiting to be the kernel's, which [queues threads beside idle cores](the-peak.md): a bare echo between two machines that were half idle took 3 ms at the median, and 9 at the p99.

## Each attempt by itself

At 200,000 a second on the faster cluster, with six turns of a second each. The waits are in ms, for the two generators whose machines were not starved. A backlog carries over into the next turn, so the p99s are rough.

| | p50 | p99 | leader's cores |
|---|---|---|---|
| as before | 50, 49 | 173, 238 | 4.3 |
| a worker yields its thread after each batch | 47, 43 | 159, 162 | 4.3 |
| workers get six of nine threads | 49, 46 | 186, 218 | 4.2 |
| five of nine | 50, 49 | 195, 326 | 4.3 |
| six of nine, and they yield | 36, 36 | 110, 115 | 4.2 |
| they yield, and the leader uses no [relays among near voters](busy-nodes.md) | 72, 70 | 245, 224 | 4.5 |

We built the fifth row in b2f49bf8, with one difference: a worker yielded only while batches waited, so that a leader at the peak would wake no further thread.
**Its gain did not show again, so we removed it.** On a third cluster, whole runs of 12 s took turns at the same rate. The generators' p99s were 100 to 112 and 206 to 275 without it, and 168 to 175 and 158 to 262 with it.
The hosts took up to half of a machine's time, which may hide a gain. But fewer workers could also slow an old ledger, where they wait for the disk, and we had not measured that.
Three workers, or a queue of 8 inputs and not 64, gave a lower rate in a run that a starved generator spoiled.

**Steering clients away from the leader** is the change of design. At 250,000 a second for 11 s, with workers that yield, all writes were saved either way.

| clients enter at | p50 | p99 | cores of all nodes |
|---|---|---|---|
| the leader | 83 to 112 | 259 to 512 | 45 |
| the others | 57 to 58 | 119 to 128 | 49 |

Each is one run, and another machine led in each. So steering seems to help on separate machines, while [on one it lowered the rate by a quarter](the-peak.md#eight-cores-for-each-node).
We built no rule for it. A client cannot tell those two cases apart without a new word from the leader, and by default the SDK shares signatures long before such a rate.

## The limits on a write's way

We read each [limit](../../docs/forwarding.md#where-a-backlog-waits) for what would happen without it, and deleted none. None showed in the timeline at the peak.

| limit | why it stays |
|---|---|
| 300 ms of waiting at the entry node | It alone says "busy" at once, while the write can still go elsewhere. |
| what an entry node holds | It bounds memory while no leader answers, when there is no pace to judge the wait by. |
| the window to the leader | A link is first in, first out, so one member's flood would stand in front of all others. |
| what waits at the leader | The windows are other members' nodes' to keep, and the leader cannot trust them with its memory. |
| taken and not yet applied | Between regions the next limit is lifted by a round trip's worth, and this one then keeps a flood out of the ordered goroutine's queue. |
| taken and not yet committed | It keeps a flood out of the followers' queues, which the last limit does not see. |
| 64 inputs of the ordered goroutine | It bounds what peers send too, which passes no admission. |
