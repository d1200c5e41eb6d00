# A record of version 6

A model that did not write the code recorded what clients sent and got back while real nodes failed under load. It judged that record and every node's ledger against the promises.
The build was 07cb7fe1, so later fixes are not covered. The load and the checker are from the records of 0.4.0, and were extended for this check. They have no seed.
The checker works out trees, certificates, order and sessions itself. It judges deadlines by the true time, and takes rows and other denials from the product's pure rules.

## The promises

- A saved write survives, is saved once, and has one place on all nodes. A refused one never appears, and one that is "not now" was not saved at that position.
- A client's writes on one record keep their order. One that was given up is never saved behind a later one.
- A linearizable read sees all earlier receipts. No session goes back, nor do the programs on one profile, even if it is full or read-only.
- Ledger time goes back only by a vote. A deadline gets a wrong verdict, by over 30 s, only if the signer's clock and half of the voters' are wrong together.
- After an upgrade, old receipts verify and the audit passes. With a majority up, a write takes at most 2 s.

## The runs

Nodes and clients shared four cores of a busy machine with 32. "Load" is its load average, and "steal" the highest share of processor time that its host took in a sample.
An upgrade starts on the released 0.5.0, restarts the nodes one by one, and votes version 6 in, all under load and faults.
In runs 2 to 9, one or two clients gave up hundreds of writes a second on three records each, with a patient write as every tenth. An outage kills all nodes, and moves every clock on by 2 minutes to 15 days.

| run | voters, and what happened | calls | worst write with a majority up | load, steal | result |
|---|---|---|---|---|---|
| 1 | 4; the fault suite's `upgrade` with `--office`, seed 61, 1,000 writes/s | 145,126 entries | 1.0 s | 69, not taken | All held. |
| 2 | 4; upgrade, kills, pauses, cuts, lost disks, 4 changes of voters, a full and a read-only profile | 103,240 | 1.1 s | 82–130, 45% | All held. |
| 3 | 4; outages, one voter's clock off by up to 30 days, signers' by 2 minutes or 20 days | 68,945 | 1.3 s | 80–114, 59% | All held. |
| 4 | 5; upgrade, and then as run 3, with up to two wrong voters | 88,034 | 1.4 s | 57–93, 29% | All held. Right signers waited on deadlines only beside a bare majority, as the manual says. |
| 5 | 4; outages, half of the voters' clocks wrong, all signers' right | 77,257 | 1.0 s | 52–72, 18% | No wrong verdict. Dates and expiries were up to 4 minutes fast, and one read showed a lapse 0.2 s early. |
| 6 | 6 in three regions; upgrade, the leader killed at the deciding vote, gateways, 3 changes of voters | 65,467 | **7.9 s** | 63–107, 29% | Late writes and reads. No wrong answer. |
| 7 | 4; three times all clocks leapt by up to 20 days and were set right, and the members voted time back | 73,954 | 1.2 s | 97–139, 37% | **Two refused writes were saved.** Expiries followed the leap until the vote. |
| 8 | as run 9 | | | | No verdict: a wrong flag crashed the load. |
| 9 | 4; upgrade of 1.1 million entries, joins by snapshot before and after the vote, outages, wrong clocks, both profiles | 61,469 | **4.6 s** | 188–271, 22% | Late writes and reads. No wrong answer. |

No run lost a write, and no node panicked or halted. Every audit passed, and 20 receipts that the command of 0.5.0 had written verified under version 6.
Over 60,000 writes were given up with a copy under way, and none was saved behind a later one. In 301 reads a full profile withheld the answer, and no session went back.

## What was found

- **The vote that undoes a leap also undoes refusals.** In run 7 two takes were refused as `offer-lapsed` while all clocks were fast. Sent again after the vote, they were saved.
  The vote is meant to open such offers again, but the promises say that a refused write never appears. It has been [fixed](../bugs/consensus/refusal-undone-with-a-leap.md).
- **Runs 6 and 9 broke the bound of 2 s.** At the late writes the four cores were 1 to 7% idle, with up to nine nodes on them during changes of voters. In run 6 the load's own cancellations came 1.5 s late.
  That fits the known waits on starved processors, but no run on idle cores has shown that it is the only cause.

The checker itself raised three false alarms. It expected a late presentation to be refused, where the rules flag it; judged by that flag, runs 3 and 4 held.
It proposed a set of two voters, which the rules forbid. And it expected `verify` to exit 0 for a dossier that had no certification.

## Not tried

Twelve voters, the peak rate, power cuts that lose unsynced writes beyond run 1, a hold of a full hour, a profile that hangs, a recovery, and programs on the SDK of 0.5.0 across the vote.
Nor was a stray copy held back until after a vote that takes time back.
