# The feed did not say what an acceptance made of its bill

**Found by.** A model that used the release as a bank would.

**How it showed.** `accept` read the same whether the goods had been delivered or the bill was void for an amendment.

**Cause.** The outcome follows from the earlier surrender, and the entry did not repeat it.

**Fix.** From version 6 the client puts the outcome in the write, and the rules check it. A raw write may still leave it out, and older entries have none.

**Test.** `TestAnAcceptanceSaysWhatItMakesOfTheBill`, and the feed in `TestABillStaysWithItsCreditThroughReimbursementAndSplit`.

**Cost.** Two bytes in each acceptance.
