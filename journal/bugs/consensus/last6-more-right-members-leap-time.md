# Right members that own no node can lift the hold on ledger time (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** an independent test of [the fix for one fast gateway](path6-one-gateway-outweighs-members.md), by a model. By the code, 0.4.0 leaps too.

**How it showed.** Four voters and a gateway started five hours fast. The four owners held time. With seven more right members at one follower, it leapt.

**Cause.** A ping names every member that its node has heard, but gives only the owner's clock. So the seven count among the connected, and never among those that hold time.

**Why it is open.** No fix has been tried, for lack of time to test one. A ping could carry each member's clock, but one node would then speak for many members.

**Test.** `TestOneFastGatewayAgainstAllOwnersAndManyGuestsOfOneNode` is expected to fail.
