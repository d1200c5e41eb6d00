# The core under two faults at once, large records and narrow lines

This is an independent test, by a model, of commit 485f48ad (0.5.0). No saved write was lost, no history forked, and no answer was found wrong. Three new bugs cost time, and one of them stops all commits while a flood lasts.

## What is promised

- A saved write survives, once and in one order. Receipts verify, refusals stand, and the ledger holds only what members sent.
- Bills, offers and credits follow the rules of trade. A write that needs approval is saved once, by two keys.
- Reads are exact, and linearizable ones are fresh. Sessions never go back, and feeds and lists are whole.
- Nodes and members change only by votes, and only voters sign. Ledger time never goes back, and a minority's clocks do not move it.
- Writes commit within 2 s while a majority is up, and calls end by their timeout. A member needs to reach only its own node.
- One member's flood delays no other past 2 s, and causes no election. Nodes mend themselves, in bounded memory.

## The records

An earlier test's driver recorded every call to unchanged node processes. Its checker, also unchanged, judged the records. Two sources of faults ran at once.
Each run had bills, offers, credits, dual control, repeats, refusals, reads and feeds. All ran on six cores of a busy machine, with one shared disk.

| voters | faults and load, besides kills and pauses | calls | elections | changes of voters | the bound of 2 s |
|---|---|---|---|---|---|
| 6 | splits, lost disks, two more faults at transitions, large records, the largest requests, gateways | 391,341 | 32 | 4 | 17 judged calls were late, by waits of up to 5.2 s. The cores were 4 to 12% idle at the waits listed. They were not traced. |
| 4 | states of about 1.2 GB, lost and damaged disks, all nodes killed | 70,911 | 24 | 0 | Two calls waited 2.5 s. That is the third find. |
| 12 | cut links, lost disks, two more faults at transitions | 40,100 | 28 | 6 | It held. The worst wait was 0.63 s. |

Every other check held, among them 318,478 that a saved write had survived. Directed runs used a new load of records, which read the timed members' saved writes back. None was missing.

The records could not judge these promises:

- The peak rate, a year's size, the join at 400 GB, and anything between regions.
- A power cut that drops unsynced data, a full disk, and jumps of most clocks.
- A dishonest node, buckets, accepted losses, recovery orders and upgrades.
- HSMs, offline keys, the console, founding, what stays off the ledger, and audits of false evidence.

## Finds

Each showed at least twice, and its control held. The causes come from the code and the logs, and no fix was tried. The first two are akin to the known issue `full-link`.

1. **`core7-leaders-resign-in-turn`.** Twelve near voters each have a line of 100 Mbit/s, and one member floods them. When the leader is killed, its heirs resign in turn because no majority answers.
   Nothing committed in 9 to 15 terms, and other members waited 28 to 34 s. Commits went on only after the test had stopped the flood.
   It showed at 2 of the script's 4 kills with large records, and at 1 of 7 kills with small ones. Heartbeats probably wait behind the inherited tail, to which each heir adds.
2. **`core7-flood-fills-near-lines`.** On the same network, with no fault, the flood held other members' new writes for 4 to 7 s. The control's worst wait was 0.05 s. One run on starved cores stayed under 2 s.
   A leader does not gauge short links, and the room that all members share grows with the delay. That overrides the limit for late commits.
3. **`core7-replaying-node-is-no-guide`.** A node's port is closed while it replays its ledger, so it carries no detours. After one flipped bit in its state, a member that reached only that node waited 7 s, with 0.9 million entries.
   Such a node does not count as up, but the manual promises detours during a repair.

## Earlier leads

"Refuted" holds only for the case that is described.

| lead | result | evidence |
|---|---|---|
| C1, many detours on few cores | the wait shown, the collapse refuted | 240 clients shared two cores with four voters. They waited 3.5 s, and then 0.01 s again. |
| C3, a joiner short of cores | shown | With about a tenth of a core at 15,000 writes/s, it fell to 277,000 entries behind, and the change waited for 42 s. It caught up within 3 s of getting cores. The timed writes took at most 0.07 s. |
| C13, history from an export | not tried | |
| D2, a needed voter lags | refuted for a short lag | With a voter 12 s behind at 15,000 writes/s, writes waited 1.6 s. A needed snapshot was not tried. |
| D4, overload of a slow disk | shown in part | With 20 ms added to each disk write and sync, and 20 MB/s offered, 6,936 of 309,606 writes passed a timeout of 5 s. Other members' writes took up to 1.3 s, and their reads 3.3 s. |
| D8, 7 of each 12 in a transition | not tried | Four elections in transitions of 12 voters made no write late, but that count was not arranged. |
| D9, a backlog on one key | refuted within one region | After 6 s off at 5,000 writes/s on one key, the worst wait was 6.3 s, with the outage. |
| D11, a slow start | shown in part | The port opens only after the replay, so the node does not count as up meanwhile. Its own clients wait: see the third find. |
| D12, large records fill the log | shown on narrow lines | See the first two finds. With no limit on the links, nine members' floods and a killed leader held others for 0.66 s at most, with a store of 1.4 GiB. |
| F7, feeds after a loss | not tried | |
| F13, calls pass their timeout | refuted | All 437,814 judged calls ended in time. |
| G5, a snapshot inside a transition | not tried | |
| G7, vouching | not tried | |
| G8, late calls on busy cores | refuted for timeouts | As F13. Reads through a far node were not tried. |
| G10, retired nodes use a core's fifth | refuted | After 50 changes, two retired nodes used 6% and 7% of a core, and an idle voter 7%. |
| G11, a follower's memory | refuted up to 15,000 writes/s | The starved joiner peaked at 525 MiB. Under floods of large records, about 780 MiB was the most seen in any node. |

## Leads with no time

- With 12 voters on lines of 1 Gbit/s, a flood of large records stopped commits for 2 s before any fault. With the kill that followed, writes waited 4.6 s. The shared disk may be the cause.
- With four voters, such a flood held others for 2.6 s at 100 Mbit/s, and for 2.03 s at 300 Mbit/s. The width at which the first two finds end is unknown.
- Under the flood at 100 Mbit/s, two of 12 voters committed nothing for about 15 s while the others went on. Checked reads failed as `unconfirmed`.
- The reads of 3.3 s on slow disks, and the first record's late calls, were not repeated on idle cores.
