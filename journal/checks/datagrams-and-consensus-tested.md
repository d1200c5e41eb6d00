# Datagrams, and the changes to consensus, tested

A tester who wrote neither read the code of [datagrams](../decisions/datagrams.md), of [the new nodes' signed word before a transition](../bugs/consensus/early-transition-halts.md), of chains across an election, and of foraging.
The tester then ran real nodes on one machine, at a load average of 25 to 76.

## Datagrams on real processes

Four voters each had a network namespace, and a small router held their packets for 40 ms each way. Firewalls and address translation were those of nftables.
`tidewater bench` offered 1,000 writes/s for 16 s from beside all nodes, and checked every answer. No run had a wrong or unknown one.
Where the condition held from the start, three nodes were also killed and restarted in turn. Each figure is one run, before any fix.

| condition | worst wait, s | |
|---|---|---|
| none; listening on 0.0.0.0 | 0.45; 0.50 | |
| UDP dropped from the start: all, one way, the other way | 0.44; 0.45; 0.48 | |
| the same from mid-run, for 7 s | 0.47; 0.47; 0.54 | Datagrams were back within 5 s. |
| two nodes behind a translator that changes their ports three times | 0.23 | |
| an MTU of 1,280 | 0.46 | Datagrams passed in fragments. |
| datagrams over 1,280 bytes dropped from the start | 0.47 | |
| datagrams over 1,280, or 576, dropped from mid-run | **2.4; 2.5** | [Open.](../bugs/links/limit-on-datagrams-alone.md) |
| 100 datagrams a second let in, for 7 s | **8.6** | Open, on the same page, which also has the runs of four attempts to fix it. |
| 30 ms of reordering, and a tenth of the packets repeated up to 3 s later | 0.83 | |
| the UDP port taken at two nodes | 0.46 | The log gives the cause and the next step. |
| a second address: listening on it, or on 0.0.0.0 | 0.49; 0.52 | Datagrams passed not at all, or one way. [Fixed.](../bugs/links/second-address-gets-no-datagrams.md) |

**By reading.** Each link's keys come from its own TLS session, one for each direction, and one goroutine counts the nonces. So neither a restart nor a new link repeats one.
The window against replays covers 4,096 datagrams, and drops all that are older. An outsider's datagram is never answered, and nothing is kept of it.
Only the host of a destination is proved, and not its port: someone on the path who races a copy ahead can turn the answers to another port of the same host, until the next true datagram comes.
A dishonest peer could [hold memory without limit](../bugs/links/unread-lane-holds-packets.md), which is fixed. By the code's limits it can still hold about 200 MB in each of a link's three lanes.

## An upgrade, and the new entry

A network of 0.3.0 on the same map ran under the `bench` of 0.3.0 for 50 s. It was upgraded node by node, voted in version 4, and went from four voters to six, of which four were new. The worst wait was 0.39 s.
The change waited for the last new node to start, and the new entry then came directly before the transition.
The audit, both verifiers, feeds, exports and a recovery with its audit all took that ledger. So did the commands `receipt`, `verify`, `feed`, `export` and `record` of 0.3.0.

By reading, a member that withholds its new node's signature gains next to nothing, since a transition already waits for every new node to start.
One case is left, which was not run: members have left, the voted set is odd, and the only valid interim set is an even one that needs that signature.

## The fault suite between regions

Each run had 45 s, seed 77 and 0.1% loss. None showed a fork, a loss, or a write that was saved twice or out of order.

| scenario | voters, writes/s, batch | result |
|---|---|---|
| `failover` | 4, 1,000, 8 | every promise held |
| `bare-majority` | 6, 1,500, 8 | every promise held |
| `tail`; `pass-lead` | 4, 1,000, 4; 4, 1,000, 1 | every promise held |
| `new-nodes`; `join` | 4, 500, 1 | every promise held |
| `turncoat` | 4, 500, 4 | every promise held |
| `dishonest` | 4, 500, 4 | **`two-seconds` broke,** at 3.3 s. Before these changes it broke at 3.8 s. That a dishonest member can stall the ledger is a stated limit. |

## Not tested

IPv6, twelve voters, rates over 5,000 writes/s, a node that withholds its signature, and a dishonest supplier of a foraging voter were not run. The placement package was not read, and ran only as part of the above.

The entry was called "pledges" during this check. Since a bank pledges a bill, it is now called "enlistments".
