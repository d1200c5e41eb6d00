# The client's side of the write path

Any node now takes writes, so the client had to choose one, and to keep its backlog to itself. All figures are from one shared
32-core machine at a load average of 60 to 160, or from a second one whose processors were taken away for 40% of the time. So trust
CPU time and ratios, and no wait below 100 ms.

## Which node, and when to leave it

Leaving a node is free while its writes stay there. Recalling them sends each twice. So these are separate decisions.

| way to tell that the entry node is stuck | |
|---|---|
| No answer for a fixed time | Not built. An election looks the same, and every client would resend its window just as the new leader starts. |
| No answer for 300 ms, and a linearizable read succeeds at another node | A read needs a working leader, so it fails during an election. It broke the 2 s bound (3.09 and 2.57 s) when a node's links lagged by seconds, as late answers counted as progress. |
| Late answers count as a stall too, unless a read at the entry node itself is quick | A read passes a backlog, but not a slow link. 2.07 s, for one write. We think that it went to a neighbour that was just back from its own fault. |
| And the client moves only to nodes that have passed that read | 1.28 s. **Kept.** |

Those are single runs of `tidewater-faults regions --scenario go-betweens --rate 500`. `own-node` gave 1.52 s.

Wrong guesses, all caught by the older tests:

- That the first node to speak of a new leader is as good as any. A follower often speaks microseconds before a leader that is just as near,
  and would have got the whole backlog. The leader now has 5 ms, once in a term.
- That the next node's connection is sound when the entry node's is silent. A firewall drops both, and finding that out twice took 1.05 s.
  All are now pinged together.
- That a client with an entry node need not hurry to redial the leader. A follower of 0.1.0 forwards nothing.

## The window

The old window was 48 MiB, and shrank only on "busy". Now each answer scales it by the target wait over its own. The target is 100 ms
plus one and a half times the path.

Taking the path from the least recent wait was rejected on paper: a standing queue raises that, and so the target, without end. Distances
alone miss a slow disk. So it is the larger of the farthest node's round trip and the wait with little in flight.

At first a window always began wide enough for 25,000 writes/s. After an outage 24 clients each filled that, which put most of the backlog
at the nodes, where nothing can pass it. In a test with exact time a new write waited 3.2 s. Beginning at twice the client's own rate of
new writes brings that under 1.2 s. In `regions --scenario long-outage --outage 30s --rate 5000` it cut the late writes from 18,938 to 5,914.

## New writes pass the backlog

Batches used to be filled as writes came. With 200 to a batch and one hot document, every batch would be tied to every other, and nothing could
pass. So the queue holds each submission apart, and joins them as they leave. Documents are indexed only once a batch is 2 s old.

Twelve clients offered 25,000 records/s, each signed alone, to three nodes that were down for 60 s. The 1.5 million drained at 140,000 to 210,000/s,
on a machine that was busy with other work. No write submitted after the restart waited over 1.09 s.

**What is left.** The `long-outage` run above still broke the bound, by up to 11.5 s, while the network saved only about 15,000 writes/s.
We did not take that apart, but two causes follow from the rules. A sixth of its writes go to 64 hot records, so a new one of those must wait for a
sixth of the backlog. And a write that is not sent within 2 s joins the backlog's end, so a small miss becomes a large one.

## Lost packets

One client, 160 ms from all nodes, 0.1% loss each way, Reno, 8,000 writes/s; one run each.

| connections | saved/s | worst wait |
|---|---|---|
| one | 3,000 to 5,000 after 3 s | 3.3 s after 6 s, and growing |
| one for each 14 KB in flight and half as many again, up to 64 | 8,000 | 0.81 s |
| the same, each write signed alone | 8,000 | 0.98 s, from cold |

14 KB is TCP's first window, so a new connection has no slow start to wait for. Parity, as between nodes, would need a new client protocol.

## CPU

Before, a write at 25,000/s took 77 µs in a profile: signing 19, the system call that sends it 12, scheduling 9, verifying 7, reading 5, and the generator 6.
So allocations were a small part, and system calls and wake-ups a large one.

| seven nodes; three alternating runs | before | after |
|---|---|---|
| client µs for a write at 25,000/s | 101–107 | 86–94 |
| allocations for it, with the generator's 2; one profile | 26 | 10 |
| writes/s, offered 100,000 | 29,000–40,000 | 44,000–52,000 |
| client µs for each of those | 57–73 | 43–52 |
| reads/s, offered 270,000 | 74,000–85,000 | 143,000–206,000 |
| client µs, and nodes' µs, for a read | 49–56, 77–86 | 24–31, 30–39 |

Each change by itself, as µs for a read with that one taken out; three nodes, 150,000/s offered, two runs:

| | client | nodes |
|---|---|---|
| all changes | 21.5, 21.1 | 19.3, 19.1 |
| without yielding once before a busy link is flushed | 28.3, 27.5 | 31.8, 35.6 |
| without keeping to one link for a millisecond | 23.5, 22.6 | 21.1, 21.3 |
| without the first 20 ms of a wait sparing the shared channels | 21.8, 22.7 | 19.8, 22.7 |
| without the generator sleeping 200 µs at least (20bc3d3; **removed**) | 20.3, 18.7 | 18.8, 18.8 |

Go runs a new goroutine next, so the flusher used to run right behind the call that started it, and calls hardly ever shared a packet.

The allocations that remain are the submission, its body, two for the reply's frame, the receipt, and one each in the signer and in TLS.
The writes' changes were not measured one by one. Not tried: flushing on the caller's goroutine, which could block it, and one inversion
for a run of signatures, worth about 4 µs of 19 in a drain.

The gateway was not changed. It takes 110 to 140 µs for a request, of which over half is net/http's own reading and writing and the Go runtime.

## The timers, as of 0.4.0

The manual gives only what a program can notice. These are all the cases.

| what happens | what the client does |
|---|---|
| a new leader is elected | leaves the writes in flight with their node, which forwards them again. If that node was the old leader and has fallen silent, it resends at once. |
| the entry node knows no leader while others do | moves on after 100 ms if that node has missed an election. Otherwise it adds a round trip to the farthest node, and 500 ms if most nodes have given that leader up. |
| the entry node is silent, and only distant nodes have given up its leader | opens connections to the nearest of those during their election |
| a write through a follower is 30 ms later than the distance explains | for 5 s, puts a linearizable read to that node and its neighbours every 150 ms. One that answers 30 ms sooner gets the new writes from then on. |
| the entry node answers no write for 300 ms, or all of them late | asks every node for a linearizable read. It moves on if another succeeds, unless the entry node is only working through a backlog. It comes back after 2 s, once such a read is quick there too. |
| a near entry node answers late, and says that its path to the leader is [full](../../docs/links.md#a-link-that-is-too-narrow) | leaves it only for a near node that does not say so, unless it answers no write for 4 s. For the next 13 s it opens only one connection at a time to a distant node. |
| a connection is silent while it owes an answer | pings after 150 ms and a round trip; drops it 300 ms and two round trips later, and dials again. A slow commit causes no resend. Nor does a slow upload: while bytes ahead of the ping are leaving, that time does not count. The node also says every 100 ms that they are arriving, so a proxy may buffer them. |
| a ping is unanswered for 100 ms and a round trip | pings all its other connections to that node, and dials a spare one beside them. If the node answers on the spare first, that replaces them all. Otherwise the spare is dropped. |
| a distant node is silent, while no call needs it and a near node takes the writes | waits 16 times as long before it dials a spare or drops the connection, since many clients' handshakes can fill a narrow path |
| a connection is closed or reset | pings all its other connections to that node at once |
| a name's lookup, or one of its addresses, is silent for 250 ms | dials the address that the name had last, or its next one, and takes whichever answers |
| a read that names no node is unanswered for 400 ms and a round trip | puts it to another node as well, and later to two more, and takes the first answer. At most 16 of a node's reads are doubled so. If the other node was much quicker, reads pass the late one over for 5 s. |
| no node knows a leader | dials each node at least every 500 ms, unless a handshake has reached it and awaits its answer. While a call waits, it repeats such a handshake once, at one node at a time. |
| no node that it can dial has served it for 250 ms | has one of them carry its connections to the other nodes, as [detours](../../docs/forwarding.md#detours) |
| a node is busy | halves what it keeps in flight, and pauses for 2 to 250 ms; after 250 ms without "busy" it triples that each round trip |
| the leader cuts a costly request short | pauses likewise, and sends the rest again in order |
| a request expires | signs it again. Expiries come from ledger time, so the client's clock may be wrong. One is 30 s from the submission, or 20 s from the signing if that is later. |
| an untrusted node names a leader that no other member's node has heard of, while they follow another | sends it no calls, for as long as that lasts |

## Defaults, sessions and files in detail

`Certify` takes the bill's present state, or the one that the reference was saved with. `Amend` takes any expiry, cap or [tolerance](../../docs/trade.md) that you leave out from the version that it amends.

Writes that the network cannot take yet wait in the client. Those that have waited for 2 s, or for 1 s during an outage, become *old*.
They then get [only the room that new writes leave](../../docs/forwarding.md), unless a new write has to wait for them. A backlog drains several times as fast with the default `MaxBatch` as with 1.

An answer is returned only once its position is stored in the profile, so all programs that use the profile share one session. To carry it to another machine, pass `c.Position()` to `Observe` or `Read.MinPosition` there.

The profile's disk is full, fails or hangs: Reads are "not now" (`session-unstored`), and feeds end. Writes, `Receipt`, `Status` and `Directory` still work. `Saved.Unstored` and `Close` report what was not stored. Give your own reads that only prepare a write the context from `client.Unshown`.

A call that needs the profile's files, such as `Open` or a change of keys, ends with an error when its time is up.

`writer-N.replaced.json`: The number of the key that replaced key N, so that a repeated rotation finds its first receipt.

`checkpoint`, `trail`: The largest checkpoint that has been verified, and some earlier ones. After a recovery they show what was kept. A file `compared-ORDER` says that the new nodes have been asked.

`replaced-order-*.json`: A recovery order that another has replaced. It tells a cursor from that time where to go on.
