# An issuer that had succeeded the nominated bank could not repay the confirmer

**Found by.** A model that [used the trade rules as banks would](../../checks/trade-and-screens-of-0.6.0.md), before their release.

**How it showed.** The confirmer had reimbursed, and held the bills. After the succession the issuer could neither reimburse nor dispute, and the confirmer could keep them at once.

**Cause.** All three rules compared the issuer with the bank that had honoured, though it now owed the confirmer.

**Fix.** They compare it with the bank that it owes. So a nominated bank that succeeds the issuer can repay the confirmer too, and an issuer that succeeds the confirmer keeps at once.

**Test.** `TestTheIssuerAnswersTheConfirmerWhoeverHasSucceededTheNominatedBank`.

**Cost.** The bank that itself honoured still cannot dispute in the issuer's name, since that refusal was final.
