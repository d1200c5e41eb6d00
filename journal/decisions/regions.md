# Real packets on one machine

**The problem.** The fault suite joined its nodes by TCP proxies on loopback. A proxy acknowledges at once, so the sender's congestion
control never meets the distance, and "loss" was a delay of 200 ms. The suite passed with 30% of that, while on separate machines one lost
packet in 1,000 cut 25,000 writes/s to 1,700.

| option | why not, or why |
|---|---|
| `tc netem` on veth pairs | Not tried. It needs iproute2 and a kernel module, a rule for each pair of nodes, and a process started for each change of a fault. |
| One named namespace for each region, with a router in user space | The first prototype. It showed the collapse, but cannot cut or delay one node or one direction, so the scenarios could not run on it. A killed run left its namespaces behind. |
| **One nameless namespace for each node and each region's clients, with the router in the driver** | Chosen. The router offers the proxies' `Impose` and `Reset`, so every scenario runs unchanged. A few ioctls replace iproute2, and nothing outlives the process. |

What it costs: the router shares a process with the load. On a machine with a load average of 49 on 32 cores, an echo over 80 ms had a p50 of 81.6
and a p99 of 94; at a load of 160, 90 and 196. So the report prints the echo beside every figure. The echo uses datagrams: one over TCP had a p99 of
two round trips at 0.1% loss, which is no floor for a link with parity.

A namespace may use only the congestion controls that the machine allows, and CUBIC was not among them. The default is Reno, which also
slows at each loss. Figures for CUBIC come from separate machines: see [regions-measured.md](../measurements/regions-measured.md).

`reset` has no proxy to close connections, so for 20 ms the router answers a node's packets with TCP resets. Idle connections escape that.

Not done: the back offices start gateways and clients of their own, which are not yet placed in namespaces. The router's losses are not seeded.

## The stricter bound

`two-seconds` excused any loss, and any time in which clients could not reach the leader. Both excuses are gone, up to 1% of loss.
Two were added, each for new scenarios alone:

- A flooder's own writes may wait. It is a member of its own, so that no other traffic hides behind that.
- In `long-outage`, and where a pipe is too narrow for the load, the writes submitted *while there is no majority* may wait, though
  they must be saved. No machine can promise 2 s for a backlog of any size. Writes submitted afterwards get the usual 2 s.

## What the new scenarios found at first

All with real packets and 7 voters, on a busy machine.

| scenario | build | found |
|---|---|---|
| `go-betweens`, 500/s | the first with entry nodes, and again with relays | 3.09 s and 2.57 s. Clients stayed with an entry node whose links to its peers lagged. |
| `own-node`, 500/s | the first with entry nodes | 2.44 s, when the leader was cut off 0.8 s after the clients lost all nodes but one. |
| `narrow`, 500/s | the same | A pipe of 1 Mbit/s cost two elections, and new writes then waited up to 7.6 s at 10 Mbit/s. |
| `long-outage`, 5,000/s | the first with relays | New writes waited up to 16.6 s behind 319,000. The leader changed relays every second, and commit stalled for 8 s. |
| `lossy`, and with proxies `flood`, `peers-disk` and the stricter `stranded` | the first with entry nodes | Nothing. |

In the first `go-betweens` run a paused node also ended by a signal, with nothing in its log. That was at the moment when the shell that had started
the run in the background ended. A run in a session of its own did not show it, but the cause is not proven.

Run again on 2267322, at a load average of 180 to 220 on 32 cores, four scenarios still broke `two-seconds`, and nothing else. `go-betweens` and `own-node` had held since the client's fixes.

| scenario | late writes | worst wait |
|---|---|---|
| `long-outage`, 1,000/s | 105 | 3.34 s |
| `narrow`, 500/s, which now costs no election | 67 | 2.34 s |
| `each`, 200/s, during `reset`; its `loss` had once stalled commit for 7 s | 1 | 2.08 s |
| `blackout`, 500/s | 21 | 2.02 s |
