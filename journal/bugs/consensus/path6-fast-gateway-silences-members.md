# Beside a gateway that is seconds fast, one slow voter backdates writes (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** an independent test of the second attempt at a slow voter, by a model.

**How it shows.** Three voters of five come back from a power cut, one with the time of the cut. Their owners have the right time, and a fourth gateway is 3 s fast. A lapsed offer is taken.

**Cause.** That gateway was the median at each node, so no ping said that its owner agreed, and too few members bore the right date out.

**What is left.** [That attempt has been undone](path6-undone-jump-leaps-time.md), and members move no date ahead. So the fast gateway no longer matters, and this is a case of [`slow-voter-backdates-odd-set`](slow-voter-backdates-odd-set.md).

**Test.** `TestOneSlowVoterOfABareMajorityBesideAGatewayThatIsSecondsFast` is expected to fail under that name.
