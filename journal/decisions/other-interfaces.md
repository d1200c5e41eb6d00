# The other interfaces, timed

## The problem

Only the main job had been timed beside 0.3.0. `scripts/time-interfaces` now times the rest. Its first run, on 400,000 entries and 4 voters, showed one large gap:
`feed --all` gave 83,000 events a second, while `export` fetched and proved the same entries at 330,000. 0.3.0 had the same gap.

## The feed

A profile of the command showed three causes. It fetched a span, decoded it and printed it, one after the other. To find late drawings it decoded and described every
event, and then did all that again for the handler. And a fifth of its time went to growing the slice of events.

The reader now fetches and decodes three spans ahead of its handler, and looks for drawings only among the events of credits. On 600,000 entries and crowded cores, the whole feed
took 1.7 and 1.8 s, against 6.9 and 7.6, and half the processor time. A member's took 1.3 and 1.5 s, against 3.9 and 4.1. The output was the same, byte for byte.
The changes were not timed apart. By the processor time, less work gives a factor of two, and the overlap the other two.

**Reading ahead first gave a wrong answer.** If a recovery order was installed while the handler was busy, it went on to get events that the client knew to be void.
The reader now drops what it has fetched when the order changes. `TestAFeedHandsOnNothingThatIsKnownToBeVoid` failed before that.

**Later, a member's feed seemed to take as long as everyone's.** That member was in 41% of the events. On 400,000 entries and two cores its feed took 1.7 s against 2.7, and that of a member in 3.5% of them took 0.6.
But nodes read rows to check again each entry that their index had listed, though the index is exact unless it names a stranger. They now take its word. The checked feed went from 2.3, 2.4 and 1.8 s to 1.6, 1.7 and 1.6,
and the nodes' CPU from 2.0, 1.9 and 1.5 s to 1.2, 1.1 and 1.0, with the same output. Those were three runs of each build in a row. What is left is decoding and printing, and asking two nodes in turn.
With `--json`, which adds each event's state, the same feed took 11.9 s, since it fetches a receipt for each earlier event that the feed lacks.

## What was left alone

- A bulk issue spends 70% of its time on the receipts' files. Each is locked, synced and renamed, since it holds the salt. Its time varies threefold with the disk, in both releases. [0.6.0 stores them in rounds.](receipts-in-rounds.md)

## Beside 0.3.0

These are three alternating runs of 797e7fd9 and of 0.3.0, with 12 voters and a million entries, in ms. The host was short of processors in the first two runs of 0.3.0.

| | 797e7fd9 | 0.3.0 |
|---|---|---|
| `record put` | 46, 47, 44 | 74, 49, 40 |
| `record get` | 42, 48, 44 | 43, 40, 40 |
| `status` | 63, 66, 61 | 52, 46, 53 |
| `receipt` | 60, 52, 54 | 79, 56, 43 |
| `verify` | 25, 27, 24 | 52, 29, 28 |
| a list of 1,000; checked | 54, 51, 47; 46, 52, 43 | 69, 85, 75; 59, 44, 53 |
| a member's feed | 2,058, 2,319, 2,111 | 5,905, 7,785, 7,298 |
| the same, checked | 3,802, 4,188, 3,906 | 6,032, 7,031, 7,149 |
| the whole feed | 3,003, 3,052, 2,895 | 12,841, 14,788, 14,064 |
| `export` | 3,040, 4,133, 3,140 | 1,429, 4,620, 3,315 |
| `audit` | 1,470, 1,435, 1,513 | 2,183, 2,062, 1,911 |
| an issue of 20,000 bills | 5,629, 11,525, 5,997 | 4,798, 12,824, 14,614 |
| p99 of 100,000 reads a second | 16.2, 16.6, 17.4 | 14.1, 13.3, 11.6 |
| p99 of 25,000 writes a second through a gateway | 12.0, 12.0, 12.2 | 18.1, 17.2, 15.1 |

## The three that were slower

`record get`, `status` and the p99 of reads were slower than in 0.3.0. After the changes below they were timed again, in three alternating runs on 32 cores, with 12 voters and a **fresh** ledger. Times are in ms.
The host was short of processors in the first run of this release, and in the last two of 0.3.0. So the commands are clearly quicker, and the reads are shown only to be no slower.

| | now | 0.3.0 |
|---|---|---|
| `record put` | 33, 29, 30 | 40, 42, 34 |
| `record get` | 31, 25, 26 | 37, 37, 32 |
| `status` | 31, 25, 28 | 52, 49, 40 |
| p50 of 100,000 reads a second | 5.5, 3.8, 4.4 | 5.0, 7.1, 5.7 |
| their p99 | 16.8, 11.3, 10.0 | 12.8, 16.6, 13.7 |

### The commands

We suspected the packages' initialisers, but the S3 client adds under 1 ms to those. What counts is that they allocate 0.4 MB more, which brings Go's first collection forward into the program's start.
`version` took 12.6 ms in 0.3.0, 15.9 now, and 13.3 now with `GOGC=400`. These are medians of 15 alternating runs on 16 cores.

| change | by itself |
|---|---|
| `status` asks over the connections that a new client is dialling anyway. It made two handshakes with each node. | `status`: 47.1 ms, then 42.5 |
| A brief command collects only once its heap has 16 MB. | `status`: 42.5, then 34.8. `record get`: 44.2, then 35.1. |
| That setting moves to the program's start, and covers writes too. | Not timed apart. By `version` it is worth 2.6 ms. |

A certificate for each connection is 5% of a command's processor time. We did not share one, since they are made in parallel.

### Reads

A node's answer took 2.2 ms, nearly all of it the round with the leader, but the caller waited 9.6. The rest was a queue in the client, whose generator has six to eight threads.
Each call that ended let one more leave, so every client kept eight small calls under way, and a checked read sends each twice. At the leader, the ordered goroutine spent three quarters of its time in writes to sockets.

These are single runs of 3 s at 100,000 reads a second, on 16 cores of a machine whose other cores were overloaded. Only figures in one row can be compared.

| change | p50 and p99 before, ms | after | |
|---|---|---|---|
| Gets share a call once eight *callers* are under way, and not eight calls. | 24.9, 71; 16.5, 37 | 15.6, 34; 12.9, 31 | Kept. A few readers still never wait. |
| They share from two calls on. | 13.5, 30 | 10.1, 23 | The same effect, but a third reader would wait. |
| The same, and a shared call waits 2 ms in place of 1. | 10.1, 23 | 11.9, 30 | Worse. |
| The leader's answer to a node's reads shares a write with the next heartbeat. | 7.7, 19; and later 15.6, 34; 12.9, 31 | 6.5, 18; and later 12.9, 33; 11.9, 28 | Kept. The gain in time is within the noise, but 22,200 messages a second take 16,100 writes. |
| A round of reads begins beside another only after 4 ms, in place of 1. | 6.5, 18 | 6.8, 18 | Nothing. Rounds seldom overlap. |
| The same, and a follower asks again only after 4 ms. | 6.5, 18 | 9.9, 23 | Worse. |

### An idle node

A trace showed ten loops that each woke the process on a timer of their own, four or ten times a second. Nine now wake at multiples of their periods. Four idle networks of 12 voters ran side by side for 24 s on crowded cores.

| | 0.3.0 | 9fb2bc5 | before | now |
|---|---|---|---|---|
| a node's mean share of a core, % | 5.6 | 4.8 | 5.8 | 5.1 |
| times a second that a follower's threads are run | 1,420 | 1,050 | 1,510 | 1,210 |

The only new loop since 9fb2bc5 is that of the feeds' index, with five wake-ups a second. It cannot explain the whole rise, and we did not find the rest.

## Votes beside a silent node

A proposal of an observer and 12 votes by the command took 0.8 s on four voters, and 40.5 s while another observer was paused. `vote` asked all nodes before the vote and again after it, and gave each 3 s.
It now asks again only if the proposal's state has changed. And the guard waits the full 3 s only where a silent node's answer could decide: for a loss, for a proposal that can shut nodes out, or if the new voters need that node.
The same votes now take 2.7 s. By the arithmetic, the first change halves the wait; they were not timed apart. A silent node that has retired still costs each vote 2 s, since no other node can say that it is gone.
