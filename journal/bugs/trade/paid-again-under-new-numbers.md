# A paid bill was paid for again under new numbers

**Found by.** A model that used the release as a bank would.

**How it showed.** A paid bill was surrendered for amendment, and its cargo issued under two new numbers. The same credit paid for both.

**Cause.** Payments are in the row of a bill's number, and nothing linked one number to another.

**Fix.** `replace` issues the new numbers with the old payments. No rule can link a plain issue, so a client stops the step before it: to make a paid bill void is a wrong call,
unless the carrier says that it keeps its number. A carrier that says so and does otherwise is still not stopped.

**Test.** `TestNoPartOfAPaidBillPaysThatBeneficiaryAgain`, `TestNoCargoIsPaidForTwiceOrLostToItsBank` and `TestABillStaysWithItsCreditThroughReimbursementAndSplit`.

**Cost.** A carrier's program that amends paid bills needs one more flag.
