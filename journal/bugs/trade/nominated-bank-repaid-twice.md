# The nominated bank was repaid twice

**Found by.** A model that [used the trade rules as banks would](../../checks/trade-and-screens-of-0.6.0.md), before their release.

**How it showed.** After the issuer had reimbursed, the confirmer's reimbursement was saved with no bills. In the other order, the issuer's was saved without a word that it now owed the confirmer. The console previewed one effect and saved another.

**Cause.** A reimbursement said which bills it got, but not whom it repaid. The client filled the bills in again when they had moved, and so hid the change.

**Fix.** From version 6 nobody reimburses after the issuer. After the confirmer, the issuer's write must say that it repays that bank. Both hold for a drawing without bills too. A note in the client's output would not have stopped a program from paying, and pinning the console's preview would have left the other interfaces open.

**Test.** `TestTheBankThatHonouredIsRepaidOnce`, a law in `TestNoCargoIsPaidForTwiceOrLostToItsBank`, and `TestCargoAgainstItsRivals`, which had listed the double payment as lawful.

**Cost.** An issuer's program must handle the refusal `owes-confirmer`. Older versions are frozen, and keep the fault (`repaid-twice-under-version-5`).
