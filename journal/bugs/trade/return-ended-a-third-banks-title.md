# A holder's return ended a third bank's title

**Found by.** A model that [used the trade rules as banks would](../../checks/trade-and-screens-of-0.6.0.md), before their release.

**How it showed.** A seller endorsed a bill to its bank, with a forwarder as holder. The forwarder returned it, and the seller took delivery. A holder could likewise void a new bill that was made out to a bank.

**Cause.** We had reasoned that a return is the recipient's consent, and had forgotten that holder and title can go to two recipients. A test even required the second case.

**Fix.** An issue or an endorsement that gives the title to a member other than the holder cannot be returned. A transfer still can, since its return leaves the title alone.

**Test.** `TestAReturnEndsNoOtherMembersTitle`, and a law in `TestNoCargoIsPaidForTwiceOrLostToItsBank`, whose endorsees had always been the holder or nobody.

**Cost.** The holder of such a mis-issue transfers it to the member that has the title, which surrenders it for amendment.
