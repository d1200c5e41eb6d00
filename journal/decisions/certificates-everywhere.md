# Certificates at every node

## The problem

With entry nodes, a client's receipt comes from the node beside it, so that node must commit. On the leader's certificate it would do so
two round trips after the write left: out, entries back, signatures out, certificate back. Yet its own region has signed after one.
[Previews](previews.md) let the client gather those signatures, at twice the bytes for each write. Now nodes do it, once for each root entry.

## Who is sent a signature

| option | cost | |
|---|---|---|
| Every voter to every voter | 156 messages for each root entry among 13, most of them far, and as many on one machine | not built |
| To the leader and to near voters; the leader passes each one on as it comes | five messages to each far node for each root entry | the first draft |
| **The same, but the leader holds them until they make a quorum with the region's own voters** | at most three, and one copy for each region | chosen |
| Only as many as the region needs | one message, but the region then waits for its slowest disk | not built |

One case was found later, in a failover to a set of four in three regions. A region that makes no quorum with the leader's needs a third
region's signature, which took 160 ms by way of the leader and takes 130 directly. So a voter also signs to such voters, if they are four at most.
With 25 voters in five regions that would be 15 far messages from each, so there the leader's passing has to do.

In the simulator a write at any of 7 voters, in three regions 80 ms apart, is answered within 85 ms.

## Regions

The leader's own round trips cannot tell two regions apart that are equally far. So voters say who is near them. We put that in pings, and not
in acks: it costs one list a second and not 500, and every voter has it before it wins an election. "Near" is relative to the receiver, a quarter of its
round trip, so three cities 10 ms apart are one region to a leader on another continent. On one machine the list is empty.

## What it costs elsewhere

- **Reads.** The index is now the leader's last root entry, so a linearizable read waits for the writes in flight. We note the last one that was
  appended, not the last that was sent. They differ only while every window is full.
- **A follower's certificate in each ack** would be 550 bytes and seven checks at the leader, 500 times a second for each far follower, since those are
  always ahead. The leader needs it only if signatures were lost, so it goes once in 25 ms. No node checks a certificate at or below its commit point.
- **One machine.** Messages in a simulated second among 7 voters, before and after:

| load | before | heartbeats apart from certificates | as it is |
|---|---|---|---|
| idle | 258 | 264 | 258 |
| 63 writes/s | 1,356 | 1,476 | 1,356 |
| 5,000 writes/s | 24,631 | 24,517 | 24,604 |
| the same, with reads | 36,461 | 36,663 | 36,542 |

  The middle column was a slip: once heartbeats named no position, each took a second message for the certificate. Now a heartbeat carries one
  whose entries the follower has acknowledged.

## What went

The rush fed only a quorum after an outage. A follower that is not fed now gives its clients no receipts, so it went, and with it the wait of snapshot
points. Root entries were also spaced by how long requests had queued. We removed that without measuring it by itself. The spacing by root entries in flight stays.

## The planted bugs

The simulator catches all 13 variants of the rules for reads, certificates, relays and verdicts. Twelve have a script; a forward that is delivered twice
is found by seed 15. Two were missed at first. A verdict that is released by size alone needs a node whose first commit in the new term jumps past that size.
And a leader that never goes around a relay still healed, as long as it could change relays, so that bug now fixes the relay too.

## Where signatures go, in 0.4.0

- A voter's signature goes to the leader and, if the leader is far, to the voters near it. It also goes to the voters of third regions
  that make no quorum with the leader's, if they are four at most.
- From 10,000 writes a second, the leader's neighbours also send theirs straight to the far voters, if commit needs some of those and they are at most four.
- The leader passes signatures on to a region, from when they make a quorum with that region's own voters until it has the certificate.
- A signature names its term and size. A node keeps one that comes before its entries.

So a receipt takes one round trip wherever the leader's region and the entry node's hold a majority between them.

A follower may thus commit before the leader, and it signs nothing that it has committed. So its acknowledgements carry its certificate,
about once a heartbeat, until the leader has caught up.

The leader sends each certificate at once. Only where all nodes are near does a follower get just one in 8 ms, and then only
if no write or read waits there.
