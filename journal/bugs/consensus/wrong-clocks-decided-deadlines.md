# Wrong clocks decided deadlines, delayed writes and split terms (fixed from version 6)

**How it showed.** In ten stories of the simulator, each with a page of its own or a part of one. They still fail under version 5, as `clocks-under-version-5`.

**Cause and fix.** See [the decision](../../decisions/voters-clocks.md).

| the bug | under version 6 | test |
|---|---|---|
| [All clocks start hours ahead](most-clocks-wrong-without-members.md) | Writes move no ledger time, and dates heal. | `TestWritesMoveNoLedgerTimeThoughEveryClockIsFast` |
| [The members reach one follower](members-at-one-node-hold-no-time.md), [a fast gateway outweighs a few](path6-one-gateway-outweighs-members.md), or [many guests lift the hold](last6-more-right-members-leap-time.md) | Any two members hold a lapse back, whichever node they reach. | `TestADeadlineWithinAGapPassesOnlyIfNoTwoMembersContradictThat` |
| [Two slow gateways revive an offer](path6-two-slow-gateways-revive-offer.md) | The date stops the take. | the same |
| [One slow voter backdates writes](slow-voter-backdates-odd-set.md) | `high` stops the take. Dates still lag until another voter is up. | `TestOneWrongVoterOfAnOddBareMajorityDecidesNoDeadline` |
| [Two slow clocks halt four voters](last6-two-slow-clocks-halt-four.md), or [delay writes by 5 s](slow-clocks-and-old-log.md) | No follower looks at its clock. | `TestSlowVotersTakeAnyInheritedTailInTime` |
| [Weeks off delay writes](lead4-long-outage-delays-writes.md) | Nothing waits after ten years. | `TestWithRightClocksNothingWaitsAfterAnOutage` |
| [A liar and a fast clock split the terms](core6-liar-splits-terms.md) | The highest term depends on no clock. | `TestNoLiarSplitsOrUsesUpTheTerms` |
