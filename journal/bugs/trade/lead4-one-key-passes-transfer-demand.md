# One key could endorse or surrender a bill that needed two to be transferred

**Found by.** A model that read the manual for admitted faults, and then showed this one on the real programs of 0.4.0. An earlier check had found it too, and the answer then was a warning in the manual.

**How it showed.** Under `--needs-approval bill.transfer`, a clerk alone endorsed one bill to another bank, and surrendered another for its goods.

**Cause.** The demand covered the events that give a bill a new holder. Its title and its goods can go while the holder stays.

**Fix.** From version 5 the demand also covers every endorsement and every surrender. Under version 4 the rules note an *objection* in the write's sketch, and the
leader and the client's preview then answer `needs-approval`. So one piece of code serves as both the rule and the guard.

The plain way was to add `bill.transfer` to the names of those events. But an approver needs every demanded name, so a member that demands all three events and leaves
surrenders to a key of their own would have lost that key. The wider cover therefore applies only if none of the event's own names is demanded.

**Where else.** Each event was judged by its effect. A pledge, a release that moves nothing, and the end of an offer or a drawing leave the holder all that it had. `take` and `honour`
carry out an offer or a presentation that was guarded. A carrier's issue and its answer to a surrender are not a holder's acts, and are demanded under their own names.

**Test.** `TestLawsOfDualControl` compares the bill before and after each write, and so needs no list of events. It and `TestWhoApprovesTheTitleAndTheGoods` fail on the old code.
`TestUnderVersion4TheLeaderLetsNoKeyRoundDualControl` covers the guard.

**Cost.** A member that demands only `bill.transfer` now has its endorsements and surrenders filed. Until version 5, their approver must be allowed those events by name.
