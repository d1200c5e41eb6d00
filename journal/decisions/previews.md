# Receipts in one round trip, from any region

Previews have since given way to [certificates at every node](certificates-everywhere.md).

## The problem

With members in three regions, two thirds of them are far from the leader. Their write goes to the leader (40 ms), to a
majority and back (80), and home (40). We measured a p50 of 162 ms, against 84 ms in the leader's region. Yet the voters next to
such a client sign after 80 ms. Their signatures cross the ocean twice to reach someone in the same building.

## Options

| | saves the trip | cost |
|---|---|---|
| Clients write to a nearby node, which forwards the write and assembles the certificate. | yes | It would also spread the leader's sockets. But it needs new messages between nodes, so a negotiated peer protocol for rolling upgrades, and fairness, denials and failover would all be done twice. Not built. |
| Every voter streams its signatures to the clients. | yes | A thousand frames a second for each client and voter. Not built. |
| The leader's only reply is the early one, and the client resends if it cannot finish it. | yes | A slow nearby disk would cost a timeout and two more trips. Not built. |
| **A preview, and then the ordinary reply as well** (673f51b). | yes | Twice the bytes to distant clients: 1,670 a write against 930, over 64 connections. |

We chose the last because the old path is untouched. The client takes a preview only if it ends in a whole, valid certificate, and
ignores every failure. Nodes say nothing new to each other, so releases can be mixed.

## Why it is safe

Our first rules forbade this, and [their model](consensus.md) has it as the variant `anyone-assembles`. But the model already demands that every
certificate that *could* be assembled survives. Only reads break: a client can hold a receipt that the leader has not heard of.
The variant failed 1,306 of 20,000 seeds, all on stale reads. In a copy of the model we made a read wait until the leader's last
root entry had committed, and 100,000 seeds passed.

That rule would make every read under load wait for a commit, about 3 ms on a local network. So the product waits only for what a
preview has shown, since no client has a path to any other uncommitted entry. On long links the read's own round takes as long.

The leader holds its answer until that size commits. Our first sketch had it answer at once and let the follower wait. But a
preview can be dropped, and the follower would then wait for a size that an idle ledger never reaches.

The simulator takes a client with a preview to hold each signature from the moment that it is made. Leaving the new rule out is
caught within 150 seeds, and by the fault suite within 15 s.

## Numbers

Seven voters on separate 8-core machines, 80 ms apart, 25,000 writes/s, all from outside the leader's region. Single runs of 20 s, in ms:

| | p50 | p99 |
|---|---|---|
| before, BBR, 64 connections | 162 | 237 |
| previews, BBR, 64 connections | 87 | 162 |
| previews, CUBIC, 64 connections | 87 | 129; 90 to 95 in each second but the first two |
| previews, CUBIC, 12 connections | 87 | 171; 90 to 99 in 15 seconds of 20 |

The slow seconds under BBR look like its probe for the least round trip, which cuts a connection to four packets for 200 ms. Those under
CUBIC were the hosts': on quiet ones the same code gave a p99 of 90, and still 148 under BBR. Switching a socket to another algorithm and back every few
seconds should keep BBR from probing. We did not build it, since that probe is how BBR shares a link. docs/performance.md has the figures of record.

## What failed

Previews are built on the ordered goroutine, because no other may read the uncommitted tree. In a drain they took a quarter of its
time. The first guard, a limit on uncommitted entries, never tripped: a leader that is the bottleneck has few. See [backlog.md](backlog.md).
