# The upgrade to 0.6.0, checked from outside

The tester is a model that wrote none of the product. **It found no loss and no wrong answer, and one missing step of the upgrade.**
The runs below are on the code of fa21394c or just before it, on two cores of a machine whose load was 18 to 46 on 32 threads. The script is not in this repository.

## A ledger of 0.5.0 under load

The binary of 0.5.0 founds six voters, fills a pack, loses five voters and recovers. Four of the new voters drop that pack into SeaweedFS. Seven offers, five instructions, a signed draft of an approval, two drawings and a surrender are left open.
The script then follows [the changelog](../../CHANGELOG.md#upgrade-to-060), from the keepers to sealing. Until sealing begins, a release's `bench` offers 1,000 writes/s and checks each answer.

A member's program runs beside it twice: built on the SDK of 0.5.0 until step 3, and rebuilt unchanged on the new SDK throughout. It takes bills through an offer, a credit and a surrender, repeats each write, tries a second sale, and finds every write in its feed. No write may take over 2 s.

Afterwards all that was open is finished, the leader is killed, and all nodes restart. Reads and repeats must give what they gave on 0.5.0. A cursor, an export, an anchor, a dossier and the folders of `audit --resume` and `monitor` go on from 0.5.0.

| run | result |
|---|---|
| 1 | After `member seal`, a carrier's issue got "not now" (`book`) at its limit of 10 s. Six comparisons of reads also failed, by the script's fault: they included the position of the read. |
| 2 | The script expected "not now" for an offer that had lapsed before version 6. It is refused, rightly, since no vote takes time back that far. The changelog now says so, and the script tries both cases. |
| 3 | The rebuilt program stopped at one "not now" (`old-seeds`), 1.3 s after its own profile was sealed. It now repeats that answer, as the SDK's manual says, and the wait counts toward the 2 s. The script also gave a flag that does not exist. |
| 4 | One write of the rebuilt program took **3.5 s**, just after sealing. All else held. |
| 5, with the steps below | All held. The worst wait was 0.54 s, 2,361 receipts were found in the export, and 338,355 writes passed the audit. The program got `old-seeds` twice. |

### The missing step

Once an issuer with clear documents seals, a call by number must rule out a clear twin, and so waits for the profile's book. The carrier of run 1 had about 148,000 bills, and that of run 4 had 54,000.

The first guess was to run `search` before `member seal`. Run 4 showed that this is not enough, since a new seed makes the book fill anew. A number secret does not.
So the changelog now has this order: `member seal --only-read`, `search`, and `member seal --new-number-secret`. A member that ran a plain `member seal` still met the wait, [which has since been mended for most issues](../bugs/trade/issues-waited-for-the-book.md).

A running client looks for new seeds four times a second. Until it finds them, its `old-seeds` tells the user to fetch seeds that the profile already has. That stays as it is.

## What earlier releases stored

The stored test data has the nodes' folders, exports, receipts and anchors of all five releases. It also has whole networks of each, and recoveries of the last two.
It lacks cursors, tokens, signed drafts, the folders of `monitor` and `audit --resume`, and a bucket of 0.5.0. The run above covers those of 0.5.0 but for tokens.

Each release's own binary also played its `story.sh`, and then stored those of the cursor, dossier, token and two folders that it knows. 0.4.0 played the story of 0.5.0, since its own names the files of 0.3.0.
Each network was upgraded with a pause, with one node killed, and then rose to version 6 and replaced a clear bill with a sealed one. **All five opened whole.** Reads and audits gave what they had given, and each voter's export passed its audit.
Of a token the script checks only that it is still listed. Buckets from before 0.4.0 were not tried.

## Version 6 is pinned

The random events that pin versions 1 to 5 draw nothing that version 6 adds. So its digests also cover every event in clear and sealed form, clocks that disagree, sealing keys, clock entries and guards.
`0.6.0.tar.gz` (670 KB) begins clear, turns sealing on, and has every event and a vote on time. `0.6.0-recovered.tar.gz` (277 KB) was founded sealed, and keeps its seeds.
No network of 0.6.0 that was killed under load is stored yet. It must accept the next release, so that release makes it with `killed.sh`, which then needs `--clear`.

| trial change | the test that failed |
|---|---|
| A returned issue is not marked as returned. | `TestReleasedVersionsOfTheRulesAreFrozen` |
| `keep` waits 15 days. | the same |
| A replacement drops the old bills' payments. | the same, and the audit in `TestEveryStoredLedgerOpensWhole` |
| The clocks get 31 s of grace. | `TestReleasedVersionsOfGovernanceAreFrozen` |
| A number key can change without a vote. | the same |
| A guard's row has a shorter hash. | `TestTheRowsOfGuardsAndClocksAreFrozen` |
| Sealing derives its keys under another label. | `TestWhatWaitedInARecoveredNetworkIsFinishedUnderTheNewestRules` |

## Again on the frozen code

On dab14bad the whole upgrade held again, in 404 s on two cores. The worst wait was 0.39 s, 2,351 receipts were found in the export, 354,728 writes passed the audit, and the data of all five releases opened whole.

The README's two commands ran from a fresh clone of that commit, on two cores and with an empty build cache. The demo took 3.5 minutes, nearly all of it to compile, and `go test ./...` passed in 10.8 minutes.
The binary from `go install` then ran the README's second block outside the checkout, which had been moved away.
