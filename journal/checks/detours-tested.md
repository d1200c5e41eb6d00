# Detours and dead paths, tested from outside

A model that wrote none of [detours](../decisions/detours.md) or the [races of dials](../decisions/dead-paths.md) asked whether slowness feeds itself, and whether a detour keeps to its limits.
Two bugs were found and fixed: [a slow guide was asked for ever more detours](../bugs/client/slow-guide-gets-more-detours.md), and [a revoked key kept its detours](../bugs/client/revoked-key-keeps-detours.md).
No run gave a wrong answer or lost a write. All cores were shared with other work. Traced builds counted each handshake.

## Does slowness feed itself?

**Not for clients that reach every node.** Each row is one run of `tidewater bench`, with all processes on two cores, at a load average of 61 to 67.

| case | before the races of dials | with them |
|---|---|---|
| 7 voters are offered 15,000 writes/s | 5,684 writes/s, and under 25 handshakes a second | 5,958 writes/s, as few handshakes, 7 spares and no detour |
| The leader of 12 voters is paused for 3 s | worst wait 0.75 s, and 69 dials between nodes | 0.47 s, 100 such dials, and no detour |

**It did for crowds of clients on detours.** Seven voters ran, and the clients reached three of them, which were cut off from the leader. These single runs are from before the fix, at load averages of 43 to 55.

| clients | cores | worst wait |
|---|---|---|
| 240 | two for the nodes, six for the clients and the links' proxies | 3.2 s |
| 480 | one for the nodes, six for the rest | 4.8 s |
| 240 | two for all, with no proxies | 17 s |
| 240 | two for all, with the proxies in the clients' process | No write was saved again. |

**It still does in the fault suite under the race detector, on three cores or fewer.** There the clients and the proxies share a process, so busy clients also stop the links between nodes.
These are the runs of `TestShortForm/detours#01`.

| build | cores | load average | runs that passed | worst waits |
|---|---|---|---|---|
| before the fix | 16 | 53 to 104 | 15 of 15 | 0.7 to 1.7 s |
| before | 8, and 4 | 51 and 61 | 2 of 2 | 0.7 and 1.5 s |
| before | 3 or 2 | 51 to 90 | 0 of 4 | no end in 45 s or more |
| after | 16 | 66 to 100 | 5 of 5 | 0.8 to 1.2 s. Five runs of the first row alternated with these, and took 0.9 to 1.3 s. |
| after | 12 | 50 to 182 | 4 of 8 | 1.1 to 3.1 s |
| after | 4 | 50 and 122 | 0 of 2 | 2.04 and 2.3 s |
| after | 3 | 100 and 139 | 0 of 2 | no end in 45 s |

With five voters the scenario passed twice after the fix, and `forgetful` once.

In such a collapse about 300 handshakes begin each second, and hardly any finishes. Most are dials of nodes, of seeds and of clients, which never slow down. Before that the late pings pass for distance, and the links dial hundreds of strands.
The code from before the races of dials did not finish `own-node` with 7 voters on two cores either. When all processes were held to one core for 12 s and then given 16, the storm was over about 4 s later.

Three cures were tried on the code from before the fix, and none was kept.

| attempt | result |
|---|---|
| Links never dial strands. | 3.6 s on four cores, and no end on three or two |
| The proxies take no lock for a packet, since thousands of goroutines were waiting for it. | 21 s once on three cores, and no end in two other runs |
| A node dials five times less often once two handshakes have been taken in. | 9.9 s once on three cores, and no end once. The clients' dials then keep the storm going. |

Between regions 80 ms apart, with 7 voters and 200 writes/s, the worst waits of `detours` were 2.1, 1.8, 1.9 and 3.3 s before the fix, and 2.7, 1.8, 1.7 and 2.7 s after it. That is the known issue `detour-after-new-reach`.

## Does a detour keep to its limits?

These ran on five real nodes.

| tried | result |
|---|---|
| who may take one | Any member or auditor may, and not only the guide's own, as the manual says. So may a member that has left, which keeps its narrow rights. A stranger, a revoked key and a removed auditor may not. |
| where it leads | An address, an unknown or malformed name, the guide itself, a retired node and a shunned one are refused. So is a retired or shunned guide. A paused target costs 3 s. |
| how many | The first party got 512, and the second 256. |
| checked reads | With one other member's node in the guide's reach, a write is saved, a read is "not now", and a conflict is "unknown". With two, all are answered. |
| a guide with a damaged state, log and packs, or an empty disk | The worst wait was 0.32 s. The mending took only 50 ms, so a long one is not tested. |
| 0.3.0 | An old guide or old targets give "not now" for an untrusting client's read, and it dials four times a second while that lasts. Detours work as soon as the guide and a target are upgraded. An old client writes as ever. |
| a gateway that reaches one node, through 30 faults | All 5,667 writes were saved and read back, and the worst wait was 0.7 s. It had 12 descriptors before, 17 at most and 13 after, and ended with 37 goroutines. Its memory rose to 143 MB, near its ballast, and stayed there for the last 25 s. |

Two answers could be clearer. A client that reaches no leader gets "not now" for a read that it has no right to, since only the leader's word against a key is final.
And when a detour is refused, the client's error gives only the reason why the direct dial failed.
