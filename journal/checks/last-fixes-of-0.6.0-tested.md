# The last fixes of 0.6.0, tested from outside

A model that wrote none of the code used the unchanged programs on real nodes, at cd5211ee. It repeated the runs of the first seal and of feeds under faults at f651ba9a.
It found no loss, no leak, and no number with two bills.

## What it found

Both concern eb6a80c9. The first is now the known issue `notes-make-a-feed-wait`, and the manual warns of the second.

**A rival can hold up a member's feed.** It hands a bank a sealed bill with no grant, and adds 70 notes. The bank's feed then [fills its whole book](../bugs/trade/a-buried-grant-was-not-found.md) before it gives the page. These are the times of a feed of two or three events, on four busy cores:

| the bank's book | ledger of 300,000 bills | of 2 million |
|---|---|---|
| empty | 3.1 s | 26 and 29 s |
| filled | 0.12 s | 0.05 to 0.07 s |
| cannot be stored, so each run fills it | 2.5 s | 22 and 26 s |
| empty, with only 5 notes | not run | 0.07 s |

The feed always ended rightly. A book is empty in a new profile, and after a new seed or a recovery.

**A successor's feed does not stop for old seeds.** A successor had the leaver's seeds, but not the newest. Its feed gave an inherited bill as unreadable, exited 0 and moved its cursor. Adding the seed brought nothing back.
`bill show` said that there was no such bill that it could read, and did not name the seeds. The check looks only at the profile's own member. A stop might be for good, since a leaver cannot take a new seed.

## What held

| fix | what was tried |
|---|---|
| Keys that follow the recovery order | Four numbers were issued in four eras: by a gateway with an HSM, in bulk, and by command. The third order replaced the second. All 16 keys differed, and only the present holder, the issuer and its auditor read each. Kept issues repeated as saved. A profile without the order got "not now", and a call that waited for the order was saved. |
| Drafts | Those of an offer, a grant, a presentation, a bill and a credit were all withheld after the reader's new seed. After the leader's death and an approval online, each got that receipt. A draft still served after its own member's new seed. |
| Old seeds | A gateway's page and stream stopped, and the page was whole once the seed was added. Exports, monitors, records and lists went on. No way was found for a rival to stop a profile that has its seeds. |
| Each reader's marks | Both sides of a fork ran at once, and each node's address led to either, by turns. Twelve readers shared two gateways, half of them on a member's feed. In three runs none mixed the sides, and after a recovery all had the ledger's events. In two of those runs readers were on both sides. Two runs of three forks and recoveries in a row ended the same. |
| Feeds under faults | Seven readers ran through nine kills, pauses and a wipe, under a light load of sealed issues. In two runs none had a gap, a repeat or an error. |
| The issuer's own node | 581 numbers raced with the first seal, each with two files. Clear numbers were then issued again with no book, while the own node was sound, paused, dead, restored or wiped. That included bulk issue, a replacement, and a carrier whose book came from a void era. None got a second bill. |
| Packing on a quiet ledger | The earlier script now passes. |

## Starts and merges

The preloading, the warming, the two stores that open side by side, and merges on several cores were read for races and losses. None was found. Their packages' tests of starts and merges pass under the race detector.

On 1.5 million bills under load, at 56d776e3, nodes were then killed 52 times within 4 s of a start. Eight kills came after the state had been deleted, twelve hit all four nodes at about the same time, and two starts ran under the race detector.
All 178,159 receipts were in the export, whose audit passed. The rebuilt node gave the same first 1,000 bills of each member as another, and both had 26 sampled records.

## Not tried

- An own node that stays behind. The restored and the wiped one were free to catch up, so that case rests on reading the code.
- Dual control across a recovery, and a cursor from an era that was replaced. The latter had a crash, which 37b96fe6 fixed and this check did not find.
- A real node that is killed in a merge on several cores, or that has more tables than stay open. Nothing showed that the run above reached either, and its ledger was too small for the look-up of old packs. Those rest on their packages' tests.
- The change to relays and trials in b6cd3d93.
