# A record of sealed and clear ledgers, with power cuts of real volumes

A model that had not written the code recorded what clients sent to the unchanged programs of 5656f268, and what they got back. It found no lost write, wrong answer, leak or halt.
Five calls broke the bound of 2 s, each by waiting through several outages of all nodes in a row.

## The manual, read first

From the manual alone, the reader explained three things so:

- **A write** is signed by the client, and forwarded by any node to the leader, which runs the rules and appends it. Each voter checks it, syncs it and signs the root. A majority's signatures and a Merkle path are the receipt.
- **A vote** is a write under the governance key. The yes that meets the recorded rule changes the roster, and new voters then take over by a transition and a handover. The two guards can only keep a vote out.
- **A sealed bill** has an id in place of its number, and its customers are encrypted under a key of its own. Each write grants that key to the members that it names. Nodes judge by the members' names.

The first two agreed with the code. In the third the reader took the key for a random one, but it follows from the seed and the id, and the id takes a second secret. Rule 4 of the formats left out ledgers that are founded sealed.
The manual also did not say that the fault suite's ledgers are clear, or that its power cut forgets what a killed process left unsynced. Those sentences are mended.

## Method

Each node had an ext4 volume of its own, on a loop device in memory. A *cut* froze the node, shut that volume down without a flush, killed the node and mounted the volume again. Each of the 635 cuts dropped a file that had been written just before it.
The platform counter lay outside the volume, and lost nothing. The archive was padded to over 1,024 files, so that a start syncs the whole volume. `strace` showed one `syncfs` for each such start.

Nodes were killed, paused, isolated, wiped, restored from an old copy, and replaced by a vote while the leader was cut. Three times in four the leader was among the victims.
*All killed and cut* kills every node, starts it at once, and cuts it twice, each time within 0.9 s of the last port's opening. *Moved* also copies the data after the kill, and syncs nothing. Wipes and restores were mostly followed by a cut.

Four to twelve traders raced two writes for each issue and transfer, through two SDK clients and two gateways of each member, and raced two drawings of 60% on a credit. Records went at a fixed rate. A gateway or a feed command was killed about every second.

| what the brief and the manual promise | what the record had to show |
|---|---|
| A saved write survives faults, changes of nodes and a power cut at all of them. | Each of 2,482,081 saved entries is at its position at the end. |
| There is one order, and the nodes agree. | Every voter serves the same entries. No write precedes one that was saved before it began. |
| Receipts verify offline, against consistent roots. | 75,805 verified from the genesis, and their roots are those of the final ledger. That is every trade, and one record in 50. The export passes its audit. |
| A write is saved once, a refused one never, and one of two rivals wins. | 16,155 races had one winner each. Repeats at the end got the first answer. No trade or record is in the ledger without a receipt. |
| Drawings never pass the cap. | One of the two is honoured. |
| Reads are exact and fresh, and a session never goes back. | 29,768 reads, half of them stale, showed the version and holder at their position. |
| A feed has no gap or repeat. | Two banks each followed the gateway's pages and stream, an SDK cursor and `feed --cursor`. Each got just the events that the record calls for, 69,424 in all. The command may repeat after a kill. |
| Only parties can read a sealed document. | No planted text is in a rival's read, feed or profile, in the export, or in a node's files. On clear ledgers the search finds them. |
| Nodes change only by votes, and come back from any disk. | The voters were unchanged one vote short. After each fault all were confirmed and whole. |
| A write takes 2 s at most while a majority is up. | The wait, less the time from each outage's beginning until a majority's ports were open. |

Tallies and signers were judged by the audit, and by the fault suite's two runs.

## Runs

Other tests filled the rest of the 32 cores. Ten idle clients, left over from a control, shared the cores of most later runs. The last column says how idle a run's cores were during its worst wait, and the machine's load average at its end.

| ledger | voters | cores | records/s | faults | saved | cuts | worst wait | idle, load |
|---|---|---|---|---|---|---|---|---|
| clear | 6 | 6 | 3,000 | all killed and cut, replace, all moved | 41,710 | 25 | 1.11 s | 14%, 75 |
| sealed | 6 | 6 | 3,000 | each kind; its wipe and restore were undone by the next cut | 145,296 | 43 | 1.30 s | 9%, 81 |
| sealed | 4 | 6 | 3,000 | kills, cuts and moves, wipe, restore | 164,507 | 84 | 1.39 s | 18%, 107 |
| clear | 6 | 6 | 3,000 | each kind | 200,370 | 46 | 1.77 s | 10%, 98 |
| clear, of 0.5.0 | 4 | 6 | 2,000 | join, all killed and cut, wipe, upgrade | 68,899 | 20 | 1.13 s | 17%, 97 |
| sealed | 4 | 6 | 3,000 | kills, cuts and moves, with no padding | 121,225 | 86 | 1.47 s | 16%, 101 |
| sealed | 12 | 12 | 3,000 | each kind | 251,052 | 100 | **2.55 s** | 12%, 104 |
| sealed | 4 | 12 | 25,000 | kills, cuts, pause, isolate, wipe, replace | 1,204,686 | 25 | 1.17 s | 30%, 87 |
| sealed | 6 | 6 | 2,000 | replace, wipe, restore, all killed and cut, isolate, pause | 153,234 | 46 | 1.61 s | 14%, 104 |
| sealed | 4 | 6 | 3,000 | all moved, under `strace` | 23,789 | 8 | 0.58 s | 40%, 99 |
| sealed | 4 | 6 | 2,000 | all killed and cut, 19 times in 50 s | 107,313 | 152 | **2.49 s** | 17%, 111 |

**The late calls.** With 12 voters, one refusal waited through three outages, and for 0.73, 1.13 and 0.69 s after them. In the last run four calls were late, and the worst waited through eight outages. No majority was up there for more than 1.1 s at a time.
The promise adds those times up, so both runs broke it. That fits the known issue `faults-in-a-row`, which had been seen only between regions. Neither run was repeated.

**Joining from 0.5.0.** That ledger had 1.15 million entries. A node of 0.6.0 took its snapshot and history from four nodes of 0.5.0, and was whole 2.8 s after it began to fetch. A second joined a mixed set.

**The fault suite,** on clear ledgers with six voters, six cores and 2,000 writes/s, kept every promise twice. `mixed` with `--office` and seed 601 had a worst wait of 0.65 s with majorities up, at a load of 103. `upgrade` from 0.5.0 with seed 602 had 0.54 s, at 98.

**Two runs reached no verdict,** one sealed and one of 0.5.0. The driver wiped a volume and left out `node vouch --for volumes`, so the node waited, as the manual says. They were run again with that step.

**Controls.** Six spoilt items in one record each failed their check. A build without the sync at a start lost history and state at the first *all moved*, and had not come back when it was stopped a minute later.
So the driver sees a missing sync of moved data. The same build passed 11 rounds of *all killed and cut*, on four voters and 12 cores, with a worst wait of 0.50 s at a load of 86. So those rounds show that the nodes survive that fault, but they do not test the sync at a start.

## Not tried

Real drives, XFS, torn sectors, a power cut at a client, distance, wrong clocks on a sealed ledger, changes of members on one, and nodes that lie. No run had faults for more than 80 s.
