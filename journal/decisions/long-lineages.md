# A receipt may begin at the verifier's anchor

## The problem

Every receipt holds the whole lineage, and a verifier reads at most 16 MiB. With 13 voters a change takes about 4 KB, so some 4,000 changes made every new
receipt unreadable (`long-lineage-receipt`). That is one change a day for eleven years, and the ledger must last ten.

## Options

| option | why not, or why |
|---|---|
| Raise the limit. | It moves the wall, and every receipt would still grow by 4 KB for each change. |
| Always leave the lineage out, and hand it over as a separate file. | Receipts would be small, but none would verify from the genesis alone, and no released verifier could read them. |
| Let the writer of a receipt name the verifier's anchor. | The writer seldom knows who will verify it, or when. |
| Keep it whole while it fits, and then keep the last 256 links. | Chosen. Nothing changes for any ledger that works today. |

The separate file is the anchor, which exists and already holds a lineage. Only its limit rose, to 256 MiB. The count of omitted links is a field. We first
meant to read it from the number of the first link's set, but then a lineage that has lost its first link, which is malformed, would get "no verdict".

The cut is made where a receipt becomes JSON, so a receipt in memory is always whole and the SDK's callers need no anchor.

## Numbers

With 5,003 changes of 13 voters and real signatures, the receipt has 1.07 MB and the anchor 20.5 MB. `verify --anchor` takes 2.2 s on one core, nearly all for the anchor's
70,000 signatures. Without the anchor it exits with 2 and says what to get.

`Trust.Extend` copied all earlier links for each new one, which was quadratic. It now copies once for each call.

## What is left

An anchor ends at about 60,000 such changes. Long before the cut, receipts of several megabytes are a burden; a consortium that changes its nodes daily would want an earlier cut, as a setting.
