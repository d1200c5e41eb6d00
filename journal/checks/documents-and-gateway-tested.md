# The clients and connectors of 0.5.0, tested again

This is an independent test, by a model, of commit 485f48ad. No confirmed write was lost or saved twice under faults.
It found six bugs. In the three worst, JSON that wraps a document passes for that document.

## What ran

The unchanged programs ran as separate processes on loopback, on three cores. The HSM was SoftHSM.

| run | figures | result |
|---|---|---|
| Gateways with bills and credits, for 200 s each on 4 and 6 nodes. Three members were under dual control, with keys in the HSM. | 100 kills and pauses of nodes, gateways and `tidewater-pkcs11`. 10,413 confirmed writes, 1,312 bills, 394 credits and 1,314 drawings. | 22,500 repeats and their previews, 15,174 other previews, 32,982 events of feeds and 5,609 items of lists agreed. |
| Three programs on the Go SDK, for 150 s on 4 nodes and 180 s on 6. One signed in the HSM, and two shared a key. | 103 faults, among them links that stalled one way or were reset. Clients also closed with writes in flight. 464,583 writes, many with timeouts of 2 or 30 ms, gave 382,166 receipts. There were 33,711 reads. | No write was saved out of order, after its `Until`, or after an error without `MayBeSaved`. No read was wrong or went backward. |
| The command, during those SDK runs, with short timeouts and its printed repeats | 420 filed and approved transfers, and 238 key rotations | Each was saved once. Each rotation left the right keys and limits. |
| A feed to a file, during those runs | 285,660 events, and 93 stops, renames and truncations | No event was missing. |
| The verifier page in Chromium | 200 dossiers and 235 receipts | The page, the command and the gateway gave each dossier one verdict. The page read every receipt, and a dossier with a document of 64 MiB. |
| Manifests, JSON Lines and a DCSA bill as people save them, with `--dry-run` | 154 variants | 115 gave the expected result, and 37 were refused in whole or in part. Two had markup in a number, which was taken as written. |
| A leaver and two successors under dual control, drafts, and an offline rotation into the HSM | One pass of each | All held. |

The gateways' load and checker are an earlier test's, with the HSM added. The SDK's are new, and that checker was not tried on planted errors.
On 4 nodes, two members left and got successors under the gateways' load. On 6 nodes the harness asked for an odd set, and was rightly turned away.
So that run had no succession, and compared previews only until then. A first pass of the variants had a wrong shell command, and was run again.

## Finds

Each script exits 1, and 0 with `--control`.

| name | severity | what happens | cause |
|---|---|---|---|
| `cli7-wrapped-forgery-gets-good-title` | high | A forged bill holds the true one in a field `document`. `bill show --file`, the gateway and the console call it the live document, with no warning. `verify` and the verifier page refuse its dossier. | `Client.CheckBill` does not ask for `PlainRequest`. |
| `cli7-issue-commits-to-part-of-file` | high | A carrier's own JSON has a `document` with a `transportDocumentReference`. The issue silently commits only to that field. A copy with other cargo gets good title, and the dossier lacks the cargo. | `committedFile` takes any such JSON for an issuance request. |
| `cli7-approval-takes-another-document` | medium | `approve --file` approves a credit for 9,000,000 against a copy for 90,000 that wraps it. The receipt then fails with that copy. | `matchFile` tries the inner document for every event. |
| `cli7-manifest-issues-noted-rival` | low to medium | Two documents share a number, and one file's name is not UTF-8. The plan says that neither is issued, but its manifest issues one. | The plan leaves the number out of that file's line. |
| `cli7-feed-misses-rename-at-start` | low | A feed's file is renamed while it waits at its start. It writes on there and moves its cursor, where it must exit 3. | It notes the name only after it has connected. |
| `cli7-log-misses-writes-after-first-token` | low | For up to a second after the first named token, writes under `write.token` get no line in the log. | `areInUse` keeps its answer for a second. |

## Earlier leads

| lead | result | promise |
|---|---|---|
| B4: half a PDF becomes the bill | Shown. The whole file then fails against the receipt. | None. The manual says so. |
| B6: a profile cannot be written | Shown with a read-only profile. One command read at position 72, and the next read an older value at 70. The first warned. A hung disk was not tried. | It breaks the brief's promise for sessions, if a profile is one session. docs/sdk.md admits it, and the known issues do not. |
| B7: a leaver passes a firewall | Shown. Its gateway could dial one node, and kept two detours. | None. The manual says so. |
| B9: a repeated transfer is saved at the lapse | Shown. | None. The manual says so. |
| B12: a lying entry node | Not tried. | |
| B15: a liar of an old odd set | Not tried. | |
| B16: the console saves twice | Shown for a note, with a lost reply and a second browser. Stored writes under a shared token were not tried. | None. The manual says so. |
| C9: an offer stops a client of 0.3.0 | Shown under version 5. Its feed and its awaiting list exit 3. | None. The manual says so. |
| C10: a client's only node retires | Shown. The error names `seeds`. A node that denies a detour was not tried. | None. The manual says so. |
| C15: a silent confirmer | Shown. The issuer can neither return the drawing, close the credit nor amend again. | None. The manual says so. |
| E4: a repeat under a revoked key | Shown. It is "not now", and a live key gets the receipt. | None. The manual and the error say so. |
| E9: a call with no version or reference | Shown. A note was saved twice. | None. The manual says so. |
| G4: a rotation takes a borrowed rule | Refuted for rotations, by the 238 under faults. `hasRule` now passes over unknown results. Drafts met no failover. | |
| G9: a late draft, and the log's key | Refuted. `draft submit` says that the drawing is late, and the log names no key. | |

## Leads with no script

- If a gateway's HSM is pulled and all nodes restart, a write gets `cannot-sign` only after 10 s. The manual says "at once". This was seen once.
- The receipt of `draft submit` has no salt, though the approval was prepared with `--file`.
- A draft that accepts an amendment names neither the credit's version nor the terms. An offline checker cannot tell it from a cancellation.
- By the code, a bill's page in the console shows no waiting presentation, and looks only at the first 100 instructions.
- Peak load, the bound of 2 s, disk faults, recoveries and a bulk issue under faults were not checked.
