# How a client finds the leader, and when it resends

## Problem

The worst wait in a failover is the election plus however long the client takes to notice. A timeout short enough for 250 ms
would resend everything at a round trip of 180 ms, or under overload, when resends hurt most.

## Options

- **Time a call out, then ask around.** The first plan. It needs a timeout that is both below the election's and above the slowest
  honest commit, and there is none. Not built.
- **Follow the hint in a "no leader" reply.** A killed or paused leader gives no reply, and a follower's hint is stale just when it is
  needed. The hint is still sent, for simple clients; the SDK does not use it.
- **A standing call at every node** that returns when that node's term, leader or directory changes. Chosen. The new leader tells the
  client itself, over a connection that is already open, so the client adds no timeout and no handshake to the election. It costs one
  connection and one small frame each 2 s, for each node. A one-shot command dials all nodes at once, so dead ones cost it nothing.

That leaves a dead path to a live leader. So the client times the *connection*, not the call: silence gets a ping, which a node answers
from its read loop, and only an unanswered ping drops the connection. Silence is counted in ticks, so a client that was itself paused blames nobody.

Under simulated time (`client/failover_test.go`) a write waits exactly as long as the election, a black-holed connection costs under
600 ms, and a commit of 5 s at a round trip of 180 ms causes no resend. On 7 real nodes at 25,000 writes/s, on a machine with a load average
near 70, the worst wait was 145 ms for a killed leader (etcd: 1,195), 802 ms for a paused one (1,248) and 80 ms for a planned stop (272); one run each.

## Overload

"Busy" halves the client's window, once for all the requests that were in flight together, and each success widens it a little. Offered three
times what a simulated leader can take, the client sends under 1.25 requests a write and finishes within 1.25 times the ideal.

## What a failure may claim

"Not now" after a lost copy could be a lie, since that copy may yet be saved. Each write counts its copies that no node has answered for, and one
function (`pending.failure`) turns a cause into a result. A rule's refusal covers all copies, because duplicates are looked up first. A refusal
of the *connection*, as after a key is revoked, does not, and becomes "unknown".

## Batching

A cap on requests in flight batches well on a fast network. On paper it fails on a slow one: a burst fills the cap in the first
milliseconds and then stalls for a whole round trip. So with 16 requests in flight a partial batch waits for a reply or for 1 ms, whichever
comes first, and otherwise not at all.

A quiet client signs on the caller's goroutine rather than wake a signer. In three alternating runs at 25,000/s that took the
client from 61–63 to 56–62 CPU seconds a million writes: a small gain, on a loaded machine.

## A crash that was not ours

The fake nodes first delayed replies with `time.AfterFunc(0, …)`, and under `-race` the process died in the race runtime. In a
`synctest` bubble, timers share one race context (`runtime/time.go`), and it seems that due timers ran on several threads at once. The fakes now sleep in goroutines, and it has not recurred.

## Coming back after a partition

On a second reading, two things could have held a write past 2 s after a long outage had healed. A dial into a black hole waited out its
3 s. And the patience for a silent connection, which doubles at each loss so that a very slow link still makes progress, stayed doubled for 10 s.
Now a hanging dial gets a rival every 500 ms while writes wait, and any served call resets the patience. After each of 20 simulated outages
of up to 6 s, in a row, a write is saved within 1 s.

## The rules as they stand

A client sends its writes to one node, its *entry node*, which [forwards them to the leader](../../docs/forwarding.md). It picks the nearest node that works.
Among nodes that are within about 10 ms of each other, it prefers the leader, and then a trusted node. Linearizable reads go to the entry node too, unless a trusted node is about as near.

If the entry node is 20 ms or more away, a busy client opens up to 64 connections to it, since each lost packet slows one connection down.

- It leaves an entry node that knows no leader, stalls or is slow, and the leader too if the path to it is slow. It goes back to a node only once that confirms a read as soon as the one in use.
- It drops a connection that has gone silent, and asks a second node if a read is late or an answer does not verify. A slow commit alone causes no resend.
- If no node that it can dial serves it, it takes [detours](../../docs/forwarding.md).
- After "busy" it pauses for up to 250 ms, and halves what it keeps in flight.
- It signs an expired request again. Expiries come from the nodes' clocks, so a wrong clock on the client delays only writes that [turn on a deadline](../../docs/time.md). `Options.Clock` replaces or omits the clock that it signs.
