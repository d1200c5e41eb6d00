# The trade of version 6, used as a bank would

A model that had not written the code used the commands and five gateways on four real nodes, on one machine. The network began under 0.5.0.

| what was tried | what was seen |
|---|---|
| Honours, reimbursements, an acceptance and an MT707 amendment were saved or filed under 0.5.0. The nodes were upgraded one by one, and version 6 voted in. | Each repeat gave its first position. The filed writes were approved, but for the nominated bank's honour, which asked for a new reference as the manual says. A bill that was paid for under 0.5.0, and then replaced, was not paid for again. |
| Under dual control, the issuer's reimbursement was filed, and overtaken by the confirmer's, and then by a `keep`. | The old instructions could not be approved. Only `--without-bills` was saved. |
| A nominated bank and a carrier got successors, with bills locked, surrendered or returnable. | `keep`, `reimburse`, `return`, lists, feeds and dossiers followed the manual. |
| 392 deals went through the gateways. In each, two banks reimbursed while two tried to keep. A merge and split, a second presentation and a return followed. Leaders were killed or paused, and a majority was paused four times. | The bills always ended with the bank that the answers named, and every second presentation was refused. Eleven writes were "unknown", and were repeated. |
| All 6,606 saved or refused requests of those deals were sent again. | Of the 1,721 of the second run, each gave its first position or was refused again. In the first run 290 answers differed. That is the number of refused presentations, and the twelve that were read had only gone from `already-paid` to `conflict`. |
| One bill was split into 99 with the longest names, presented with 99 files, honoured and reimbursed under dual control, and merged again. | All worked, and the merged bill was not paid for again. |
| A recovery gave up a saved `keep`. | Its receipt and dossier were void, and the bill was locked again. A filed merge was approved afterwards, and the audit passed. |

No node panicked.

## Finds

- [An amendment ignored its currency, and a tolerance in words.](../bugs/trade/amendment-ignored-currency-and-words.md) Both are fixed. A restated MT700 also passed for the original.
- [Two answers about a replacement misled the carrier.](../bugs/trade/replacement-receipts-misled.md) Both are fixed.

Two more need a wrong number from the clerk, and [were fixed with that MT700](../bugs/trade/swift-messages-gave-wrong-shares.md). `--percent` beside an MT707 with an amount was taken as money out of 100, so 1100 passed for an increase of USD 1,000.
Field 26E was not tracked, so one MT707 raised a cap twice when the clerk typed the twice-raised amount.

## Not tried

The console, an HSM, offline drafts, a `keep` after 14 real days, an accepted loss, a feed's cursor across the recovery, and ledgers from before 0.5.0.
