# An independent check after the last fixes of 0.5.0

A model that wrote none of the code tested commit 7caf63ed for about 20 minutes, on the unchanged programs. It had four cores at the lowest priority, beside CI.
So the loads were light, a few hundred entries a second, and no wait was judged. They have no seed. The loads and checkers are those of the earlier test of writes' outcomes, unchanged.

No saved write was lost, and no history forked. One bug was found by reading the fixes, and one of them caused it.

## The find

`last5-one-members-fast-clock-leaps-time` breaks the promise that a minority's wrong clocks do not move ledger time.
One member's voter and gateway start five hours fast, and a second member is connected with the right time. When another of the three voters dies, the next write is dated five hours ahead.
Ledger time stays there, and an offer for two hours, made seconds before, is refused as lapsed.

Since 1cc6b687, `compareClocks` lets the members' median bear out the middle of the voters' clocks. Both take the later of two, so both can be one member's word.

It showed in 3 runs of 3. The control, in which that gateway has the right time, held. The same steps held on 5c6bcafc and on 0.4.0, once each.
With five voters, two of them fast and one other down, it showed in the one run made, and the control held. No even set was tried.

## Recorded runs

| run | nodes and clients | size | faults | result |
|---|---|---|---|---|
| 1 | 4 voters; SDK, gateways and commands | 80 s, 45,626 calls, 16,176 entries | kills, pauses, cuts, wiped and restored disks, drawn two at a time; 30 elections, 5 changes of voters, 4 of members | All 84 checks held. |
| 2 | 4 voters, 14 gateways, an HSM, dual control and a succession | 50 s, 29,474 writes, 24,445 reads | nodes killed, paused and cut off; gateways, the HSM and a feed killed or paused | No breach. The checker noticed an entry that was taken out of its record. |
| 3 | 2 voters of 0.4.0 and 2 new ones under version 4; new clients | 50 s, 30,027 calls, 11,324 entries | as run 1, with no votes; 19 elections | All 81 checks held. |

## Trials that found nothing

Each was run once. Five earlier attempts failed in their set-up by the tester's own mistakes: one with a wrong holder, and four with a wrong form of bulk source.

- New commands on nodes of 0.4.0, for a member under dual control that has left: filing, approving and repeating a transfer, and an honour with a bill. Wherever the new command failed, the old one gave the same status and kind of answer, also with a revoked key and with no majority. Two calls in this trial were mistyped, and tested nothing: an accomplishment, and a put through a gateway.
- Two recoveries in a row, the first from a disk and an export, and the second from a state past an accepted loss. No signer had a false objection. Every install was repeated, the nodes took writes, and every twentieth receipt was verified.
- A dossier repeated under its reference after the bill had moved, and then made under a new one.
- A bulk issue with `--blank` by 0.4.0, repeated by the new program for documents that it now doubts. All four lines said "already saved". As a new issue, three are refused, one only for the words "video recorders". That is safe, but may surprise.

The fixes to audits and exports, to offline rotations and to the feed's advice were only read.

## The changed tests

| test | verdict |
|---|---|
| `judge` in the disaster tests | Stricter, by reading. It compares every fingerprint with the test's own list, and the test of two recoveries now gives it surviving copies. |
| `Shut` | As strict, by reading. It only keeps dead nodes' uploads out, and the bucket reopens before new nodes start. |
| `losePacksFrom` | No assertion is weaker, but the fault is narrower, by reading. Its later passes remove void packs that the product cannot tell for void, and the plan met those before. The product's own `StandingPacks` chooses them, and nothing asserts that any void pack is left. A separate test should keep that case, and expect the plan's objection. |
| `TestStatesDamagedInTheSameRowsPastALossMendFromABucket` | As strict, by reading: the bucket is now the only source, and the assertions are the same. The test with no bucket covers the archives. This one no longer has both sources at once. |
| `TestAClientWhoseGuideHasRetiredFindsItsDirectWay` | As strict. With the fix switched off in a patched build it failed 3 times of 3, at its last check. Unpatched, it passed twice. Its limit is the same. |
| trade/random_test.go | As strict, by reading. Reads must still equal the keys that are fetched ahead, exactly and in order. Its references never repeat, so it does not test the new denial. |
| trade/explorestate_test.go | As strict, by reading. It had no rows for references before either, and explores the same moves. It does not test the new denial. |
| `Renews` in the simulator | As strict, by reading. The stand-in gets the same rule as before. No client that sets fences without renewing is simulated. |
| `con5-slow-reload-leaves-token-on-disk` | As strict. The new script still shows the bug on 5c6bcafc, and holds on 7caf63ed. Its delays, search and verdict are unchanged. |

## Leads left

- By the code, the find needs no shortage of members. Each node's report has one word, so it should also show if the fast member's node hears only its owner, however many members the other node hears.
- By the code, an even set has it too, once half of the voters that are up are fast, as with 4 of 8 in a set of 12.
- `steadyWall` uses the same later median. So one fast member of two should let a jump of all voters by under five minutes count at once.
- docs/promises.md says that no jump of all clocks moves ledger time if it is undone within an hour. docs/protocol.md now excepts jumps of up to five minutes that the members share.
- Not tried: real buckets, clock faults under load, clients of 0.4.0 under load, the vote for version 5 under load, and the peak load.
