# An independent test of the clients and connectors

The commit was ca586779 (release 0.4.0). The tester wrote none of the code. All programs ran unchanged, as separate processes on three cores.

No saved write was lost, and no read or feed was wrong under faults. Reading the code led to 14 new bugs, all in the clients. Each showed in at least three runs, and in every run that
could be set up, and each control passed twice. One run could not be set up, since a port was taken.

## Finds

| script | what happens | promise |
|---|---|---|
| `sdk5-hsm-repeat-draws-twice` | The repeat that is printed while an HSM is away has no reference, so two runs of it draw twice. | P72 |
| `sdk5-console-certifies-other-holder` | The console shows a former holder as certified and verified. | P121 |
| `sdk5-console-step-answers-with-old-write` | A retraction is answered with an earlier one's receipt, and the offer is then taken. | P122 |
| `sdk5-null-lifts-dual-control` | A nested `null` removes every demand for approval. | P115 |
| `sdk5-closed-browser-stays-signed-in` | A restored browser approves with the checker's token. | P126 |
| `sdk5-new-token-signs-with-old-profile` | A new token signs with the key that its folder once held. | P103, P95 |
| `sdk5-bulk-refused-bill-is-approved` | A bill that a bulk issue has refused is approved and issued. | P17 |
| `sdk5-leavers-instructions-hide-successors` | A successor's checker is told that nothing is waiting. | P86 |
| `sdk5-successor-repeat-draws-twice` | A successor's repeat of the leaver's presentation is a second drawing. This may be a gap in the design. | P16, P69 |
| `sdk5-console-issues-broken-json` | The console issues a JSON file that was cut short. | documents |
| `sdk5-removed-token-writes-on` | A request that was begun earlier is signed 50 s after its token's removal. | P103 |
| `sdk5-revoked-gateway-writes-on` | Revoking a gateway's key does not stop tokens that have profiles. A fix of the words may do. | gateway |
| `sdk5-hung-governance-hsm-stalls-trade` | Two votes on a hung HSM hold up trade under a key file for 6.5 s. | P8 |
| `sdk5-dossier-exits-2-after-saving` | `bill dossier` exits 2 after it has saved a certification. | P71 |

## Runs under faults

**Gateways with bills and credits.** A new load and checker, `sdk5-gateway-record`, ran for 100 s and for 300 s, on 4 voters and 14 gateways. One member had an HSM, one had dual control, and one left and got a successor.
There were 61 faults of nodes and 276 of gateways, the HSM's program and a feed. The two records have 65,151 writes, 53,872 reads and 38,304 events. Saved writes, refusals, sessions, linearizable reads,
states, lists, streams and the cursor all held, and 1,210 sampled receipts verified. The second run also checked paging, and had 395 events in the leaver's name. It broke one check once, by a known bug:
an "unknown" lacked `may_be_saved`. The checker noticed an entry that was taken out on purpose. It does not judge waits, and the load was only about 160 writes a second.
An earlier run ended on a mistake in the script's own votes, and was not judged.

**The SDK.** The earlier tester's driver ran once, for 120 s on 4 voters with gateways, and made 43,461 calls. It showed only the known `rec4-early-approval-refused`, and the same missing `MayBeSaved`.
The worst wait with a majority up was 0.8 s. It also reported 13 problems of its own making: it proposed a set of two voters, which the ledger rightly declined.

**Bulk issue.** Two profiles, one with an HSM, issued the same 12,000 bills into one folder of receipts. Nodes were killed in 13 rounds, and in some of them the commands too. The next round finished.
Each bill was saved once, at the position first reported, and all receipts verified. Under dual control 30,000 bills were filed in 5 s.

## What else held

- A leaver whose own node had retired could read, follow its feed, pack a dossier, transfer, and add and rotate keys.
- A pulled HSM gave `cannot-sign` at once while a connection was open, and was used again in 0.2 s. Seven URIs with a misplaced PIN printed none.
- Under a revoked key, the repeats of an honour and a certification were "not now".
- The largest record could be filed, listed, previewed and approved offline.
- Previews agreed with writes on reserved and used references. Odd queries of `/v1/steps` gave no server error. Empty files were refused.

## Leads

These were seen once, and have no script:

- A bill whose escaped number is too long for a file's name leaves a bulk issue with `--receipts` unfinished.
- A line with a `consignee` and `"straight": false` is planned as straight, without a word.
- With the HSM pulled and all nodes restarted, a write takes 10 s to fail. With one connection left, the error advises trusting another member's node, and does not name the HSM.

These come from the code alone:

- The console's "Issue it again" takes the void document itself, with none of the warning that the command gives.
- The console keeps its key's number and its position from before a rotation or a recovery, until it is reloaded.
- A document's page looks for its waiting approvals only among the member's first 100.
- `draft show` of an approval leaves out the version that the write builds on.
- A log of writes that is removed takes lines in silence. Two gateways of one profile number their requests alike in one log.
- A token that may only add notes gets an issue's salt by noting the same file.
- `feed --exec` passes the HSM's PIN to its handler. `feed --from 0` is ignored beside a cursor, though a successor is told to read again from 0.

Recoveries, upgrades, TLS, proxies, distance between nodes and the peak rate were not tried.
