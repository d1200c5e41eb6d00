# Sealing leaves three gaps (open)

**Found by** the model that built sealing. Another read the client's code for the last two, and ran none of the three. None has a test.

| gap | cause | what holds |
|---|---|---|
| A client of 0.5.0 files a number for approval in the clear. | It knows nothing of sealing. The rule `seals-numbers` stops the issue, but the filing is on the ledger by then. | A client of 0.6.0 files none, even with no seeds. |
| `bill show` misses a twin. | A look-up brings the book up to date only for a number that it lacks. | Taking, pledging and honouring catch up first, in `checkNoTwin`. |
| A search by number or customer leaves out unreadable documents. | The book has only their sealed ids and stand-ins, and a page has no count of them. | A profile that lacks its member's newest seed gets `old-seeds`. |
