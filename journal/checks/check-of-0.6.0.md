# The last check of 0.6.0

A model that wrote none of the code checked the unchanged programs of dab14bad in two ways. It recorded what clients sent and got back while nodes failed, and it played every scenario of the fault suite with a new seed.
**No saved write was lost, no answer was wrong, no sealed text leaked, and no ledger halted.** The bound of 2 s broke in four of the 54 scenarios. In one record, a read was flagged by a check that asks more than the promise.

The runs had 12 of the machine's 32 virtual cores to themselves, and other tests filled the rest. *Load* is the whole machine's load average, and *idle* is that of a run's own cores. Waits count only the time with the needed majorities up.

## The record

Six voters began on a ledger of 1.14 million entries, so that joiners took snapshots. Faults then came two at a time for 80 s, under about 1,200 writes a second. About 30 SDK clients took part, some of which reached only one node, and so did four or six gateways and the commands.

Each node had an ext4 volume on a loop device in memory, which also held its platform counter. A *cut* froze the node, shut that volume down without a flush, killed the node and mounted the volume again. Each of the 230 cuts dropped a file that had been written just before it.
Single nodes were cut, some again as they started, and so were all nodes at once. Some of those cuts followed a kill of all nodes, with or without an unsynced copy of their data.
Nodes were also killed, stopped, paused, isolated, split, wiped, restored and deprived of their state. Votes replaced voters and members throughout, and the leader was killed or paused at deciding votes and in transitions. Gateways and the feed command were killed every few seconds.

| what the brief, the README and [the promises](../../docs/promises.md) say | what the record had to show |
|---|---|
| A saved write survives faults, changes of nodes and a power cut at all of them. | Each of 394,450 answers of "saved" has its entry at that position at the end. |
| There is one order, and all nodes agree. | Every voter serves the same entries and rows. No write precedes what was known before it began. |
| Receipts verify offline, against consistent roots. | Every receipt's root is that of the final ledger, and 3,911 were verified from the genesis. The export passes its audit, and the monitor does not end. |
| A write is saved once, a refused one never, and "not now" is true. | Repeats get the first position. Each entry since the record began was sent by a client. Denials are those of the rules at their position. |
| One of two rivals wins, and drawings stay within the cap. | Two writes raced for each issue and transfer, and two drawings of 60% for each credit, by the SDK and by gateways. Each race had one winner. |
| Reads are exact and fresh, and a session never goes back. | Rows, scans, lists and histories are the state at their position. A linearizable read is past every earlier answer. Sessions advance, also across a profile's programs and gateways. |
| A feed has no gap or repeat. | That holds for the SDK's feeds, the gateway's stream, and cursors that were taken to new clients and other gateways. `feed --cursor` loses no event. |
| Only parties read a sealed document. | Parties read what was written. No planted text is in the ledger, the export, a node's files, or a rival's reads, feed or profile. On clear ledgers the search finds it. |
| Nodes and members change only by votes, and only voters sign. | Tallies, elections and certificates were worked out again from the ledger. |
| Nodes come back from any disk, and changes finish. | All were ready at the end, and each retiree had erased its key when it was called safe. |
| A write takes 2 s at most while a majority is up. | The parts of a wait with majorities up are added together. Both sets are demanded from a proposal until it is applied, which is longer than the promise allows. |

The checker takes the rows of credits, records and lists from the product's pure rules. It has its own model of bills, offers, approvals and votes.

| ledger | calls | cuts | elections | changes of voters | worst wait of a write or read, s | idle, load |
|---|---|---|---|---|---|---|
| sealed | 145,380 | 35 | 31 | 5 | 1.00, and the read below | 44%, 74 |
| clear | 180,452 | 53 | 25 | 4 | 0.90 | 44%, 61 |
| sealed | 142,235 | 80 | 32 | 6 | 1.19 | 42%, 35 |
| clear | 185,329 | 62 | 26 | 4 | 0.81 | 45%, 34 |

The first two runs restored no node, since none had a copy when that fault was drawn. So the driver was made to take one, and both were run again. No check was changed. The driver has no seed.

**The flagged read.** In the first run an auditor reached only one node, which was cut off from all five other voters for 6.5 s. The driver counted 2.6 s of its wait, because that node had links to two nodes that were added meanwhile.
One of those was retired at once, and a checked read needs two members' nodes. The cut-off node was in no connected majority. So we take this for the driver's excess, and no broken promise.

**Spoiled records.** Two short records were spoiled in one way after another, as by a lost tail of the ledger, a stale read, a second winner or a gap in a feed.
In a clear one from a rehearsal, the intended check caught all 46 changes that applied. A sealed one came from a fifth run of dab14bad, which had 30 s of faults, 10 cuts and a worst wait of 0.89 s at a load of 22, and kept every promise.
There the intended check caught 35 of 37, and the other two each broke three other checks. Two kinds of change, both to offers, applied to neither record.

## Every scenario

The seed, 860601, was fixed beforehand. Each run had three cores, and unless the table says otherwise 7 voters and 1,000 writes a second, in batches of up to 8. The last round runs past the given seconds, and an outage lasts a minute. The runs saved 3,270,197 writes, and broke no promise but `two-seconds`.

| scenario | with | seconds | saved | worst wait, s | idle, load |
|---|---|---|---|---|---|
| `ahead` | regions | 40 | 46,546 | 1.88 | 17%, 105 |
| `amnesia` |  | 45 | 52,702 | 0.48 | 32%, 93 |
| `bad-buckets` | 200/s | 45 | 20,109 | **3.55** | 19%, 89 |
| `bare-majority` | real packets, 6 voters | 40 | 50,863 | 1.27 | 40%, 75 |
| `blackout` | offices | 50 | 58,742 | 1.26 | 25%, 92 |
| `calm` | 5,000/s | 20 | 111,634 | 0.13 | 21%, 68 |
| `clock-jump` |  | 40 | 48,624 | 0.41 | 19%, 116 |
| `cloned` | 6 voters | 40 | 55,098 | 0.53 | 28%, 79 |
| `creep` | 6 voters | 45 | 56,370 | 0.76 | 27%, 105 |
| `cut-off` | real packets | 30 | 35,922 | 1.58 | 41%, 76 |
| `decay` |  | 45 | 52,380 | 0.21 | 17%, 92 |
| `detours` |  | 40 | 47,811 | 1.61 | 23%, 86 |
| `dishonest` | 6 voters | 45 | 55,689 | 0.66 | 26%, 64 |
| `each` |  | 110 | 124,756 | 0.63 | 18%, 78 |
| `failed-syncs` |  | 45 | 55,779 | 1.20 | 13%, 92 |
| `failover` | real packets, 6 voters | 40 | 43,924 | 1.26 | 33%, 77 |
| `flood` |  | 35 | 343,285 | 0.73 | 15%, 108 |
| `forgetful` | regions | 40 | 48,769 | 1.49 | 19%, 85 |
| `go-back` |  | 40 | 48,329 | 1.01 | 13%, 79 |
| `go-betweens` | regions | 40 | 43,647 | 0.96 | 14%, 115 |
| `impatient` | regions | 40 | 46,187 | 1.61 | 45%, 108 |
| `join` | 6 voters | 45 | 56,048 | 0.20 | 19%, 80 |
| `long-outage` |  | 10 | 76,216 | **5.40** | 64%, 85 |
| `lossy` | real packets, 6 voters | 40 | 51,142 | 1.14 | 28%, 79 |
| `mixed` | offices | 100 | 120,466 | 1.12 | 12%, 78 |
| `mixed-paths` | regions, 6 voters | 80 | 87,038 | 1.93 | 19%, 76 |
| `mixed-sales` | offices, 6 voters | 60 | 72,139 | 0.62 | 20%, 82 |
| `narrow` | real packets, 6 voters | 40 | 43,865 | **2.15** | 40%, 87 |
| `new-disks` |  | 45 | 51,996 | 0.14 | 17%, 88 |
| `new-nodes` |  | 45 | 62,257 | 1.17 | 11%, 89 |
| `newborn` |  | 10 | 13,372 | 0.51 | 23%, 71 |
| `only-buckets` | 100/s | 45 | 12,755 | 0.89 | 15%, 36 |
| `outage` |  | 10 | 76,337 | **6.75** | 69%, 77 |
| `own-node` | regions | 40 | 43,695 | 1.11 | 24%, 87 |
| `pass-lead` |  | 35 | 42,032 | 0.24 | 17%, 116 |
| `peers-disk` |  | 45 | 52,198 | 0.47 | 36%, 95 |
| `policed` | real packets, 6 voters | 30 | 43,465 | 1.65 | 44%, 87 |
| `real-buckets` | 6 voters, 100/s | 45 | 16,301 | 0.11 | 20%, 37 |
| `reroute` |  | 40 | 63,997 | 0.85 | 22%, 79 |
| `restored` | 6 voters | 40 | 54,553 | 0.47 | 33%, 80 |
| `retire` |  | 50 | 60,671 | 0.69 | 26%, 80 |
| `return` | regions | 45 | 50,151 | 0.86 | 28%, 105 |
| `rise` | offices | 60 | 73,489 | 0.45 | 17%, 75 |
| `rot` | 2,000/s | 65 | 143,097 | 0.72 | 14%, 75 |
| `sales` | offices | 45 | 54,646 | 0.51 | 18%, 84 |
| `shared-damage` |  | 45 | 51,671 | 0.46 | 12%, 89 |
| `starve` |  | 40 | 48,609 | 0.71 | 20%, 115 |
| `stranded` |  | 40 | 48,109 | 0.72 | 23%, 105 |
| `tail` |  | 45 | 54,716 | 0.40 | 19%, 105 |
| `timed-outage` |  | 10 | 22,375 | 1.39 | 71%, 75 |
| `turncoat` | 6 voters | 40 | 44,330 | 0.46 | 40%, 78 |
| `two-nodes` |  | 40 | 44,303 | 0.86 | 23%, 86 |
| `upgrade` | from 0.5.0, 4 voters | 30 | 39,504 | 0.75 | 24%, 63 |
| `wrong-start` | offices | 40 | 47,488 | 1.25 | 24%, 109 |

At the first try of `real-buckets` and `only-buckets` the S3 server died as it started, probably because one of its ports was taken. No node ran then, and the table has the second try.

### The four breaches

| scenario | what happened | verdict |
|---|---|---|
| `outage`, `long-outage` | 63,000 writes had piled up. The last waited 6.7 and 7.5 s, and new ones 3.5 and 5.4 s. The three cores were 6% and 4% idle meanwhile. | Starvation, as in `peak-backlog` and `full-link`. To tell, `outage` was played once more on six cores, at a load of 37, and its worst wait was 1.28 s. Both cores and load differed. |
| `narrow` | With 1 Mbit/s between regions, no write was saved for 5.7 s. Just after the pipes widened, three new writes waited up to 2.15 s, behind 10,500 old ones. The cores were 50% and 38% idle. | No starvation. The stall is that of `too-narrow-stall` and `narrow-pipes-stall-twelve`, but **it came with six voters, and is longer than the 4.1 s that is listed.** Late new writes after a narrow link are listed only for policers and for links without datagrams. Neither was traced further. |
| `bad-buckets` | Six repeats of saved writes and one refusal waited up to 3.55 s, until the buckets were back. For the worst, every node had said that it could not read the old entry. | [A known case](../bugs/storage/repeat-awaits-dead-buckets.md) that needs `shared_for_tests`, which this scenario sets. With keepers, `real-buckets` waited 0.11 s. The suite excuses it only in `TestOnlyBuckets`. |

## Rehearsals

These ran at 71267f7c, on one to four cores that other tests shared, at loads of 50 to 104. Their waits say little.

- Four records had waits of up to 45 s, with their cores all but never idle. One, with eight nodes on one core, served almost no call for over four minutes, and finished its changes of voters 4 s after it got three more cores. That is the known issue of starved voters.
  Their other failures were the driver's: a wrong flag for offers and one for dossiers, a trade that it gave up, and a check that forgot the SDK's own retries, which was removed. Some calls also outlasted their timeouts there.
- `sales`, `upgrade`, `cloned` and `forgetful` held for one round. `cut-off` reached no verdict on one core, and waited 2.88 s on four. One more round of `sales`, on one core, was stopped unread.
- **`real-buckets` at 1,000 writes a second did not recover,** and was stopped. A node whose bucket had lost 28 packs had not fetched them after two minutes, although three keepers had them.
  The scenario's packs have 128 entries, so some 480 were waiting to be uploaded, and a node fetches no plentiful history while four wait to be dropped (`maxExcess`). It is not ready meanwhile, and its log says "no peer has given the missing history yet", though it has asked none.
  That probably explains [an earlier slow refill](../bugs/storage/repeat-awaits-dead-buckets.md) too. The three scenarios of buckets were then given lower rates, before the seed above was played.

## Not tried

The record had no peak load, distance, wrong clock, lying node or power cut at a client, and no offer or dual control on a sealed ledger. No real drive lost power, and no sector was torn. The suite's ledgers are clear.

## Again after the last fix

The same driver and checker ran once more on 63985196, unattended, with 83 power cuts on a clear ledger and 79 on a sealed one. Every check held in both. The worst waits were 1.14 and 0.88 s, at loads of 37 and 27.

Every scenario was played again on that commit too, with the same seed, at loads of 36 to 77. Of the 54, 51 held. Three broke only the bound of 2 s: `outage` with 3.74 s, `bad-buckets` with 4.47 and `policed` with 2.14. We did not trace these runs.
Of [the scripts of earlier finds](old-finds-on-0.6.0.md), 208 held there. In `core-congested-without-waypoints` the nodes did not become whole in time, on four cores of the busy machine, so it could not set its case up. One more run on the idle machine did not hold either.
Nor did one on dab14bad, where it had held before, so the last fix is not the cause. The script removes every node's packs, fills one node from an export, and allows 60 s for all to be ready. **That failed in three runs of four, and we have not traced it.**
