# The last fixes to upgrades, recovery and storage, tested on real processes

A model that did not write the code tested commit 41d170d7, beside releases 0.1.0 to 0.4.0. It found five bugs, one of them a regression.

## Method

It read the changes, and ran the unchanged programs as processes on loopback, one small network at a time on two cores. Buckets were S3 mocks. An earlier tester's checker rebuilt an export's Merkle root and compared receipts with it. Each find has repeated, and passes without its trigger.

## What held

- The guard on releases kept no node out wrongly. From each of the four releases, five voters were upgraded just after the vote, which one had missed. They then bore a folder restored from before the vote, a joiner, the loss of every saved directory, and a lost counter.
- A release that was started too soon changed nothing. One that the members had removed again was shut out, and said why.
- After an accepted loss, two nodes of 0.4.0 and two of 0.5.0 took writes for 45 s, through 18 kills, pauses, wipes and damaged snapshots. All 34,099 saved writes were kept, and all nodes were ready within 5 s of each fault's end. A new observer and a wiped voter had their snapshots when they became ready.
- After two accepted losses, the manual's backup restored all 900 writes, even without packs. A linked export then brought back the older history.
- In 333 plans from two randomly damaged states, 267 gave the very base of the undamaged states. In the other 66, the same page had been hit in both. None crashed.
- Seven scripts of the fixed bugs now pass.

## Finds

| name | what happens |
|---|---|
| `mend6-plan-cannot-pool-earlier-base` | The new objection names an earlier recovery's file `base`, and the manual says to send it to the planner. `recover plan` refuses it as malformed. The best plan voided 500 of 500 writes that this file holds. Signers are told. |
| `mend6-export-of-replaced-order-fills-nothing` | An export that went on under an order that was later replaced gives no kept entry to `node fill`, a link or a plan. Its anchor is refused before the trees are compared. |
| `mend6-export-mends-no-bundle-at-ninety-percent` | Since 552e1dbe, a node with `keep_bytes` and a disk over 90% full takes not even 32 lost entries from an export. It had 119 MiB free. |
| `mend6-recovered-mixed-releases-halt` | With cards of 0.4.0, two new nodes on each accepted release commit nothing. The manual promises "any release that the ledger accepts", but 0.4.0 lacks the fix. |
| `mend6-keyless-start-clears-shared-key` | One start of a node without credentials makes another forget their shared key. That one drops its packs, and does not fetch them back. |

## Verdicts on changed tests

These come from reading.

| test | verdict |
|---|---|
| `TestAReleaseThatIsStartedTooSoonSaysSoAndChangesNothing` | Stricter for its case. But no test now checks the report `runs code version` of a node that has opened its folder and is shut out. That path remains, and worked on real nodes. |
| `TestRealBuckets` | Stricter. Its excuse needs most nodes' word, ends 2 s after the buckets return, and has its own test. |
| `trade/laws_test.go`, `statelaws_test.go` | Stricter. They excuse only the successor that presented the bill. |
| `trade/explorestate_test.go` | As strict. It takes rows of filings for absent, and these worlds file nothing. |
| `client/hung_profile_test.go` | Stricter. It regains the hung write, the unasked learning and the limit on `Close`, though by a stub and in simulated time. |
| `sales` | Stricter. A false refusal of the last offer or of a take now fails. Approvals and cancellations still count as contested, and no test plays `mixed-sales`. |
| `TestTheManualsBackupRestoresTheWritesAfterALoss` | A fair replacement. It takes the paths from the manual, demands the exact base, and installs it. Its snapshot is a fixture, so it would miss a node that stored one elsewhere. The real procedure held above. |

## Leads with no time

- By reading, a member whose last signed plan was dropped by a later order may object to the same loss at the next recovery.
- By reading, a node that missed the vote refuses the new `node vouch` and `node fill` until it has run beside a peer.
- Not run: cut links, peak load, the 2 s bound, linearizable reads under faults, real S3, and the move to another bucket on a small disk.
