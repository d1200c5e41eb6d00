# Health that tells the truth

## A read proved too little

`/readyz` tried a linearizable read. A follower answers the leader's round from memory, so with the syncs of both followers
of three stalled, reads went on, no write committed, and every node was ready and silent. The console counted the voters that
answered the *client*, and so saw a margin of 3 where three of seven were cut off from the rest.

| option | verdict |
|---|---|
| A trial write for each probe | Rejected. It proves the most, but probes would grow a ledger that is kept for ever, and a node has no key to write with. |
| A trial sync of a spare file | Rejected. It sees a hung disk on an idle ledger, but not a stalled peer, a refused date or a congested store, and it adds syncs beside the commits. |
| Watch the real work | Chosen. Four times a second the node samples how long its oldest sync and its oldest uncommitted entry have waited. |

The price is that an idle ledger shows a hung disk only after the next write.

"Commit has not moved for 2 s" is the obvious test, and misses a commit that moves but trails by seconds. So each sample marks
the log's size, and the wait is the age of the oldest mark that commit has not passed. The limit is the 2 s that a write is promised.

One list of causes feeds `/readyz`, the log, the metrics, `status` and the console, so they cannot disagree. The log has its own
goroutine, since the sampler hangs when the replica does, and that is one of the causes.

The trial read stays, for a node that is far behind. It runs every 2 s and at each `/readyz`, but not for `status`: it can take a second,
and the client waits only 250 ms for stragglers, so a slow node would have been called down.

## The margin

A voter counts if the leader could get its signature: the leader hears it, it stores what is sent, and it reports nothing that halts it.
One that only the client cannot reach still counts. `commit-stalled` is not held against a voter, because all report it when any majority fails.
During a transition the margin is that of the weaker set. The sets first came from the sample, which for 250 ms after a handover would
still have named the retired set; `status` now asks the replica.

With 7 nodes at 25,000 writes/s, on 32 cores with a load average of 70, 40 looks in a row gave a margin of 3. With the leader killed and a follower
frozen it was -1 during the election and then 1, and 3 again once both were back. The only warning in any log was the restarted node's `unconfirmed`.

## Alerts

Every alert needed its condition to hold for 10 s to 6 h, and a voter that dies every 15 s can be well at each scrape. Its start time changes
all the same, so the new alert counts those changes. `deploy/alerts_test.yml` holds that case, and a planned restart that must wake nobody.

## A missing key is no proof

A missing `signing.key` passed for retirement, so that a crash in mid-erasure needed no other record. But `directory.json` already holds a
certificate for the retirement, so the node asks for that. The same mistake had four more forms: `tidewater up` skipped such a voter;
a retired node whose key was behind a dangling link said that it had erased it; the erasure overwrote whatever key the link led to; and a new
node that reused a retired name took that retirement for its own.

A retired node that has lost `directory.json` now refuses to start. That costs it no vote, but it may hold the last copy of some entry, so its message says to copy that file from another node.

## Descriptors

A gateway's callers kept their connections through an outage, until none was left for dialling a node. A plain limit on the listener would
keep descriptors for the dials, but idle callers would then shut out new ones for two minutes. Closing the idlest at once would race with its next request.
So at the limit answers say `Connection: close`, and only a connection that has been idle for a second is closed unasked.
A node had the same fault, and worse: it stops if it cannot open a file of its stores.

## The heap's limit and cgo

Without cgo Pebble's blocks are on Go's heap, against a limit that was fixed at 850 MiB. Releasing with cgo would have needed a C compiler
for each of four targets, and for the members who compare builds. So the limit follows the cache, and the tests and `compare/` build without cgo.

Three nodes without cgo, 9 million bills, `cache_bytes` of 6 GiB, `bench --bills 9000000 --rate 10000 --batch 16` for 12 s, from 8 s after the start.
The two took turns, on 32 cores with a load average near 60. The old limit was set by `GOMEMLIMIT`.

| heap's limit | collections, all nodes | nodes' CPU s per million | p99 in ms | largest resident MiB |
|---|---|---|---|---|
| 850 MiB | 772; 586; 581 | 893; 800; 817 | 109; 95; 81 | 2,442; 2,375; 2,754 |
| 850 MiB and a quarter of the cache | 5; 6; 3 | 637; 587; 467 | 36; 18; 20 | 3,693; 3,704; 3,634 |

## Retired nodes

`status` waits 2 s for a retired node, and for any node that another node hears. The rest have 250 ms or more once most have answered.
A retired node is `off` only if the connection to it fails outright. One that is silent, or turns the member away, is `not heard`.

A node erases its signing key only once the certified proof of its retirement is in `directory.json`. If it has lost that file, it asks the other nodes for the proof at its start.
If it cannot save the proof or erase the key, it goes on serving its history and tries again each second, and `status` names the cause.

## Details that the manual leaves out

- Nodes and gateways ignore SIGHUP. If their log blocks or loses its reader, they go on working, and they report how many lines they dropped once the log takes lines again.
- A node takes `cache_bytes`, and up to 850 MiB for its heap. Under a cgroup's limit it cuts the cache, and then the heap, to fit nine tenths of that limit. A gateway also keeps its heap to nine tenths of such a limit.
- A node keeps 4,096 file descriptors for its own use, and a gateway 1,024, or half of the process's limit if that is less. Callers share the rest.
- A node warns if its limit is under 4,096. A gateway that has no descriptors left closes idle connections, and new callers wait.
- No kernel setting is needed. Nodes and the SDK ask Linux for a receive buffer of 4 MiB, and get up to half of the last figure in `net.ipv4.tcp_rmem`.
- A client's connection is plain TCP, so put a node in each region that has clients. Keep to the SDK's default of one connection for each client, because a burst on a seldom used connection takes an extra round trip.
- The margin in `status` counts only the voters that could sign now. During a change of nodes it is the margin of the weaker set.
- Even an idle node tries its disks every 2 s, so a volume that hangs shows within 5 s.
- Root may run commands with another user's profile. The files that it makes there go to the folder's owner.

A cause gets a line in the log once it has lasted a second, and another when it ends. `twin` lasts for 10 minutes, and the copy stops itself once two members' nodes have turned it away.
