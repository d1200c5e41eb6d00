# Voters that start with slow clocks and an old log delay writes by 5 s

**Known from** [the fix for slow clocks](slow-clocks-delay-writes.md), and shown in the simulator by a model.

**How it shows.** Two voters of five are down for 20 minutes, and start with clocks an hour slow, just as the leader and one more die. The first write commits after 5.7 s.

**Cause.** The new leader has inherited entries that are dated over 10 minutes past all that the two know: their clocks, the median of those that they hear, and their logs. They refuse them until nothing has committed for 5 s.

**Wrong guess.** We first left it open, because the two would see just the same if their own clocks were right and the tail had been dated ahead. That overlooked what they are sent before the tail:
entries that a majority has certified, and that are dated moments before it.

**Fix.** A start already let the date of its log stand in for better clocks. That now holds also for the certified entries on which it catches up, until it first signs. The node is then where it would be had it started with that log.
We thought that a leader could not use this to walk ledger time ahead, but [it could](core6-liar-ratchets-time.md).

**Test.** `TestVotersThatStartWithSlowClocksAndAnOldLogTakeAnInheritedTailInTime` demands a commit within 2 s.

**A second fix.** The wait still applied to the first write after a quiet spell, since an idle leader dated its log only once an hour. It now does so every 5 minutes, which is half of what a follower allows.
No check of dates is weaker. It costs an idle ledger 288 root entries a day. `TestSuchVotersTakeATailThatFollowsAQuietSpellInTime` was the expected failure.

**What remains.** No certified date comes before the first write after an outage. Nothing then tells a true date from a false one, and most of the running voters' clocks are wrong.
So the known issue stays for that case, with `TestSuchVotersTakeTheFirstWriteAfterAnOutageInTime`.
