# An issuer reimbursed for a bill that had gone to a third bank

**Found by.** A model that used the release as a bank would.

**How it showed.** A nominated bank honoured a drawing, and transferred its bill. The issuer's reimbursement was then saved, and it had no security.

**Cause.** Every honour unlocked its bills, and a reimbursement was only a note in the drawing's row.

**Fix.** From version 6 the bills [stay locked](../../decisions/cargo-and-its-payments.md) until the issuer reimburses, and pass to it by that entry. Older versions are frozen, and keep the fault.

**Test.** `TestAnHonouredBillStaysLockedUntilTheIssuerReimburses`, `TestCargoAgainstItsRivals`, and the fault suite's back offices. `TestADrawingHonouredUnderVersion5FinishesAsBefore` still shows the old result.

**Cost.** A bank cannot pledge or sell such a bill until the issuer has answered, or 14 days have passed.
