# One slow voter in a bare majority of an odd set backdates writes (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** the work on [the same case in an even set](title5-one-slow-voter-backdates-after-restart.md), in the simulator, by a model.

**How it showed.** Three voters of five came back from a power cut, one of them two minutes slow. Writes were dated two minutes back, though the members had the right time.

**Cause.** To the voters, two right clocks and a slow one look like two fast clocks and a right one. The members' clocks could only hold time back, since [their later median can be one member's](last5-one-members-fast-clock-leaps-time.md).

**A second attempt, undone.** A node knows each member's own clock: from its clients, or from the ping of that member's own node. The middle of the voters' clocks counted as far as most of those members have come,
if they were as many as a majority of the set. [That too let ledger time leap](path6-undone-jump-leaps-time.md).

**Wrong guesses.** We meant to use the members' earlier median, and dropped that on paper for two reasons. A member's voter and gateway may share a clock, so two fast members of five would outvote one right one.
And two members that speak to every node would have counted once for each node's report.

**The same mistake elsewhere.** `steadyWall` also goes by the later median, but only for a step of 5 minutes that the node's own clock has made. We left that.

**Test.** `TestOneSlowClockInABareMajorityBackdatesNothingAfterAPowerCut` is expected to fail for an odd set, with members or without.

**Why it stays.** Both attempts have shown that whatever lets members outweigh the slow voter lets as many wrong members outweigh a right one. The lag ends with the next voter, and a leap cannot be undone.
