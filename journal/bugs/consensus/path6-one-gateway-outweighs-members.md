# One fast gateway outweighed eleven right members, and ledger time leapt

**Found by** an independent test of the members' clocks, by a model. Release 0.4.0 has it too.

**How it showed.** Twelve voters started five hours fast, and so did one gateway, which reached them all. Eleven members had the right time, each at its own node. Ledger time leapt, and a live offer was refused as lapsed.

**Cause.** Each node heard two members, and passed on the later clock. So the fast one counted twelve times, and no right one left its node.

**Fix.** A ping also names the members that its sender has heard, and has its owner's own clock. The members' time is capped at one that most of the connected members have not passed, if the owners of a majority of the voters are among those (`notPassedByMost`).
The cap only lowers a limit, so it cannot cause a leap. A member's clock is believed only from itself or its own node, so made-up names hold no time back. They can only lift the cap.

**Not chosen.** We weighed these on paper:

- One median over members in place of that over nodes. It would [let time leap past two right members](path6-two-slow-gateways-revive-offer.md).
- The owners' clocks without the names. A few slow owners would outweigh any number of right members that reach only followers.
- Most of the connected members, whoever they are. Two slow owners of twelve would backdate writes while only one other member had connected.

**The same mistake elsewhere.** `reachedByMembers` counts each member once already. Where the cap does not apply, [a fast gateway](fast-gateway-outweighs-few-members.md) and [two slow ones](path6-two-slow-gateways-revive-offer.md) still count at every node.

**Tests.** `TestFastGatewaysThatReachEveryNodeDoNotOutweighMostOwners` failed before in all five cases. `TestSlowOwnersThatAreAMinorityBackdateNothing` passes before and after.

**Cost.** A ping grows by the names and six bytes, except to a node of 0.4.0. If the owners of most voters are slow after an outage, and are most of the connected members, one right gateway no longer keeps ledger time from lagging.
The nodes cannot tell that from this bug's case, and it is within the limits that docs/protocol.md already gave.
