# Detours: a node that cannot serve carries the connection

## The problem

A member needs to reach only its own node. But that node took no write until it was confirmed, which took 5.8 s after it had been off for a minute at 25,000 writes/s.
And it took none for as long as it was [cut off from the leader alone](../bugs/client/own-node-cut-from-leader.md).

## Options

| design | against it |
|---|---|
| An unconfirmed node forwards writes, and answers from excerpts. | It needs its link to the leader, and a lineage that it may lack. Reads and refusals would still wait, and most actions begin with a read. |
| The node acts as a client of two other nodes, and passes on what they agree on. | It is a second copy of the SDK's choice of node and of checked reads, inside the server. The other nodes would have to take its word for who is reading. |
| Frames between two nodes go by way of a third. | It does nothing for a node that is catching up, and every rule that judges a link would have to know of it. |
| The node carries the client's own TLS connection to another node (chosen). | It needs the new SDK, and takes five round trips to open. |

The chosen design touches neither consensus nor the server, and adds no trust. To the SDK a node behind a detour is a node like any other. The only new rule in its choice is that a direct node wins a tie.

## Why the guide makes a handshake of its own

The first plan had the guide open a plain TCP connection to the address in the directory, and judge the client's key by its own roster. That saves two round trips, and is wrong twice.

- Any member can set its own node's address. It could name a port inside another operator's network, and have that operator's node carry any bytes there.
- A node with an empty disk knows only the keys of the genesis, and one that is mending knows none. Those are the nodes that are needed as guides.

So the target proves its key to the guide, and judges the client's. Both outer TLS sessions are then left behind, so the target's server gets a plain socket as ever, and nothing is encrypted twice.
Sending the inner handshake right behind the request would save a round trip. It was not built, since Go's TLS reads ahead, and the outer session would swallow it.

## What it gains

| case | before | after |
|---|---|---|
| The own node was off for 60 s at 25,000 writes/s. A write begins when its port opens. | 5.8 s | 0.3 s |
| The same, with ten writes a second throughout the snapshot and the reopening of the stores | not measured | worst wait 0.25 s |
| The own node is cut off from the leader, on one machine | as long as the cut | about 0.6 s: 300 ms for the node to notice, and 250 ms for the client |

## What the fault suite found

The scenario `detours` gives the clients another single node in each round, and cuts that node off from the leader at the same moment. The unit tests had passed, but with 7 voters in regions 80 ms apart it failed three times.
A trace of each client's view of the nodes at each tick showed why. Each row is one run of 25 to 30 s, on a crowded machine.

| state | writes over 2 s | worst wait |
|---|---|---|
| the first form | 2,330 | 4.2 s |
| A detour that has opened no longer waits for a direct spare that hangs. A doubted node does not count as serving. | 1,035 | 3.2 s |
| The spare of a detour tries the direct way too, since its guide may be what has died. Doubt spreads to all connections through one guide, and earlier losses no longer delay it. | 10 | 2.8 s |
| Only detours that have failed are rationed. Those through a guide that has gone are closed. A doubted node gets a detour before it is dropped. | 0 | 2.0 s |

Each of these was again a dead path that was tried before a live one. The last late writes were all refusals, which need detours to two nodes.

With five voters the scenario cuts three off, and they elect one of their own. The clients' one node then served again, so they took no detour, but it was not trusted, and their reads ended as `unconfirmed`.
That was the documented limit of checked reads. A detour lifts it too, so a client that lacks a second member's node now counts as stranded.

## What is still late

With 12 voters in regions 160 ms apart, at 300 writes/s on 14 cores of their own, that scenario still breaks the bound for a few writes in each run of 28 s. This was the known issue `detour-after-new-reach`, until [a later trace](backlog-at-the-peak.md#the-smaller-cases) closed it.
Three waits add up in the traces. The client takes 0.5 s to find its old connections dead. Its one remaining node still names the leader, and takes 0.3 s to prove stalled. Then the detours
must open and pass a probe, and a refusal needs a second commit through another node.

| attempt | writes over 2 s | worst wait |
|---|---|---|
| as above | 23 | 2.3 s |
| The wait of 250 ms does not begin anew when a node briefly seems to serve. It changed nothing, since a dead idle connection had counted as serving all along, and it was undone. | 25 | 2.9 s |
| A stalled entry node needs no further wait of 250 ms (kept). | 12 | 2.4 s |

Keeping two detours open at all times would hide the third wait, but not when the reach has only just changed. Not tried: a follower that the leader does not hear could say sooner that it has no leader.

## A storm of handshakes

At first a stranded client asked for a detour to every node at once, and the guide gave each dial company every 300 ms. The runs above are of that form. With 7 voters under the race detector, at a load average of 114,
the handshakes starved the links, timed out together and were asked for again. Writes waited 25 to 30 s, and 6 of 18 runs broke the bound.

Now two open at once, the client stops once it has enough, and the guide waits 1.5 s before it dials again. Of eight runs at load averages of 52 to 159, four held, one waited 5.1 s, and three gave no verdict within the 40 s that they had.
So it is not shown that the storm is gone on a machine as starved as that. One run with 7 voters in regions 80 ms apart, at a load average of 82, then had three late writes, of up to 2.6 s.
Other work was saturating the disk during that run, and during the four of the eight that did not hold. On 14 cores of their own, four runs under the race detector waited 0.72 to 0.84 s.

## The SDK's pace, as of 0.4.0

- It asks for two detours at a time, to the nearest nodes that it cannot dial, and for one more every 250 ms, until those that serve are enough for a checked read.
- It picks its entry node by the usual rules, but leaves one that has answered no write for 300 ms as soon as a detour is as near.
- It asks again for those that have failed at most four times a second. While a guide is slow to finish its handshakes, it opens only two at a time.
- A detour takes five round trips along its whole way to open, and a guide gives up after 3 s. It ends when the guide stops or reopens its stores, and the SDK then asks for another.
