# Voters that start with slow clocks and an old log delay writes by 5 s (open)

**Known from** [the fix for slow clocks](slow-clocks-delay-writes.md), and shown in the simulator by a model.

**How it shows.** Two voters of five are down for 20 minutes, and start with clocks an hour slow, just as the leader and one more die. The first write commits after 5.7 s.

**Cause.** The new leader has inherited entries that are dated over 10 minutes past all that the two know: their clocks, the median of those that they hear, and their logs. They refuse them until nothing has committed for 5 s.

**Why it stays.** They would see just the same if their own clocks were right, and the tail had been dated ahead by wrong ones. The 5 s let voters that lack such a tail return, and elect one of their own. To take it sooner would move ledger time ahead for good,
and expire credits, whenever they take a little longer. A wait is the lesser harm, so no change was tried.

**Test.** `TestVotersThatStartWithSlowClocksAndAnOldLogTakeAnInheritedTailInTime` expects `slow-clocks-and-old-log` to fail. It does demand a commit within 8 s.
