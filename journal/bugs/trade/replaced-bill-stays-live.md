# A document that replaced a pledged bill was issued, and both were live

**Found by.** A model that used the commands as a carrier would.

**How it showed.** A DCSA issuance request listed a pledged bill under `transportDocumentReplacements`. It was issued, and the old bill stayed with its bank.

**Cause.** The lists lie beside the document to which a bill commits, and nothing read them.

**Fix.** The lists are read, and a write must do what they say. A plain issue ends no bill, so it is refused if they name any other. That needs no node.

We first meant to read the old bills, and to refuse only if one was live. That has three holes. A bulk issue sends an old bill and its replacement
together, so each finds the other missing. A void bill can be issued again just after the read. And a bill that was paid for, and then voided, would lose
its guard against a second payment. Such a refusal would also not be for good, as every other is.

**Test.** `TestAWriteIsHeldToTheListsOfItsRequest`, `TestListsThatCannotBeReadMakeARequestUnfit`, `TestNoPlainIssueReplacesAnotherBill`, and the find's script.

**Cost.** A carrier whose old bills were never on this ledger must issue the request's `document` alone. That gives the same commitment.
