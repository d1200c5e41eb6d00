# A client went by void entries after it had taken up a recovery order

**What happened.** There were two cases, and no release had either.

- A node proved a conflict, and the client waited for a second node. Meanwhile it took up an order that made the winning entry void. Its second copy was saved in the recovered ledger, and the caller was told "refused".
- A root entry that was dated far ahead had raised the bound on a request's expiry. A recovery made that entry void, but the bound stayed, so one lying node got a request that lasted 10,000 hours.

**Cause.** Both facts were proved once, and then kept without the certificate that had proved them.

**Fix.** A write whose refusal is being confirmed when an order comes is sent again. The client also forgets the certified time when it takes up an order.

**Tests.** `TestAConflictWithAnEntryThatIsVoidByNowRefusesNothing` and `TestALedgerTimeThatIsVoidDatesNoRequest`.
