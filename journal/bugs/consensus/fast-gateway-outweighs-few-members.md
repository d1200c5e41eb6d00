# One fast gateway outweighs right members that own no majority of the voters (open)

**Found by** the work on [one gateway against eleven members](path6-one-gateway-outweighs-members.md), in the simulator, by a model.

**How it shows.** Four voters start five hours fast, and so does a gateway that reaches them all. Two owners have the right time, each at its own node. Ledger time leaps.

**Cause.** Each node passes on the later of two clocks, and the cap on those reports needs the owners of a majority of the voters. By the code, a dishonest node can also lift the cap by naming members that it has not heard.

**Why it stays.** The nodes get the same messages when two owners are slow after an outage, and all other clocks are right. That is dated right today, and a wider cap would let that minority revive a lapsed offer.

**Test.** `TestOneFastGatewayAgainstTwoRightOwnersOfFour` is expected to fail. The same story is a case of `TestSlowOwnersThatAreAMinorityBackdateNothing`.
