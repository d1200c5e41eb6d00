# A leaver could not read the history of its own bill

Seen once in an independent test, by a model.

**How it showed.** `bill history` by a member that had left exited 1 once another member had added a note to the bill.

**Cause.** A history fetches a receipt for each event, and a leaver got only the receipts of its own feed, which lacks others' notes.

**Fix.** The call for a receipt may name a document. A leaver gets the receipt if the entry is an event of that bill or credit, whose row
and history pages it could read already.

**Test.** `TestALeaverReadsTheHistoryOfABillThatItNamesAndNoOtherReceipt`.

**Cost.** The JSON call has a new optional field, which nodes of 0.2.0 ignore. A leaver that knows a document's number now sees its events,
where it saw only their positions.
