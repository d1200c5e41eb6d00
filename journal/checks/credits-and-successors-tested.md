# Credits, successors and the clients of 0.5.0, tested from outside

The commit tested is ba674ce0. An independent model tested it. No confirmed write was lost or saved twice, and no credit was overdrawn.
It found three bugs, none of which needs a fault.

## Method

The unchanged programs ran as separate processes on loopback, on three cores. Seven members had two gateways each, and three of them were under dual control.
Workers sent random events of credits, drawings, bills and instructions. Each write was previewed first, and 40% were sent twice at once. Requests with a final answer were repeated later.

A new checker compared the answers with the whole feed. From the histories it worked out each credit's cap, expiry and drawn share, each bill's holder and title,
and each member's feed. It worked out the lists from the documents.

## What ran and held

| run | counts |
|---|---|
| Credits under faults, on 4 and on 6 nodes | 62 faults: leaders killed and paused, majorities paused, all nodes killed, and gateways killed and paused. 5,484 confirmed writes, 213 credits, 718 drawings of which 81 were late, 329 honours and 727 bills. |
| Checks of those runs | 21,018 repeats and their previews, 7,136 other previews, 17,120 events of members' feeds, 3,086 items of lists and six streams all agreed. On 4 nodes, two members left and got successors meanwhile. |
| Two upgrades from 0.4.0 to version 5, with a succession, under load | 6,973 confirmed writes, 21,841 repeats and their previews, and the terms of 672 amendments. Of 16,125 other previews, two differed from their writes: see the leads. |
| Bulk issue | 40,000 bills, and 20,000 filings under dual control, with an interrupt, a lost majority and all nodes killed. Results agreed with the lists and the receipts' positions. |
| The console in Chromium | 13 steps of one credit, from issue to settlement, with the bank under dual control. Each lost its request or reply, and the page was reloaded. Each event was saved once. |
| The verifier page | 100 dossiers got the same verdict from the page, the command and the gateway. The page read all of 129 receipts. |
| Limits | A presentation of 100 bills with the longest numbers was filed, approved and honoured. Reads showed expiries on an idle ledger. |

The harness had faults of its own. A first trial cast too few votes, and misread blank titles and void issues. In the first upgrade the checker did not know that an offer can pass the title,
and flagged three bills and one feed. With that mended, the second upgrade flagged none.

## Finds

1. **`cli6-successor-that-left-cannot-preview`.** A bank takes over from another, and later leaves with no successor. Previews and steps of its own drawings then get 503.
   The console shows only an error on the credit's page and in the "Awaiting" list. Under dual control an honour is filed, but gets 504 at each repeat.
   A leaver is promised that it can finish what it has begun. The client's dry run reads the predecessor's references, which `rights.confine` forbids to a leaver.
2. **`cli6-refused-honour-saved-after-new-successor`.** A successor's own honour gets 409, because its leaver has used that reference on the credit. After a vote names another successor,
   the same request is saved. A refusal is promised to stand. `denyRepeat` calls the denial final, though a vote can end it.
3. **`cli6-cancelled-certification-saved`.** A certification is filed and cancelled. Once the demand is lifted and the bill has changed, one key saves the same request.
   A cancelled write is promised to stay cancelled. The client looks for earlier filings of a certification only when it is about to file.

Each script exits 1, and 0 with `--control`.

## Earlier suspicions

| lead | result |
|---|---|
| B1 and B2: `verify` passes an unnamed or void bill, or an old dossier | Not seen. None of nine such calls exited 0. |
| B3: a to-order document goes to bearer by default | The sample document is now a wrong call without `--blank`. |
| B9: a repeated transfer is saved when an offer lapses | It is, as the manual says. |
| B10: one key passes a demand for transfers | An endorsement, both surrenders and an offer were all filed. |
| B11: an offer that was read as lapsed is taken | It was refused. Wrong clocks were not tried. |
| B16: the console saves twice | Not with one token in one browser. A second browser was not tried. |
| G9: `draft submit` hides a late drawing | It now says that the drawing is late. |

The rest of part B was not tried.

## Leads with no time

- In each upgrade, one preview of the approval of a cancelled presentation, under a cancelled credit, gave 422 where the write gave 409.
- A successor's presentation under its leaver's reference gets "not now" if it names no bill versions. The manual promises a conflict.
- By the code, a feed finds late drawings in small reads, one after another. That may slow distant feeds.
- The SDK ran only through the command and the gateway. Network cuts, disk faults, recoveries and peak load were not tried.
