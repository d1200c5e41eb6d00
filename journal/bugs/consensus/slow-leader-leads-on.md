# A leader whose links turn fairly slow leads on for 3 s

**Found by** [a model's record of clients' calls](../../checks/record-of-0.4.0.md). It is the leader's part of `slow-leader-and-firewall`.

**How it showed.** The leader's links gained 185 ms each way under a light load. It led on for 3.0 s, and any other fault in that time added its own wait.

**Cause.** Followers acted only on a delay of 250 ms, and a leader with few packets under way blamed no line. That left the leader's own rule, which needs two pings a second apart, and then passes the lead over the slow links.

**Fix.** [The rule for overdue commits](../links/leader-stays-on-bad-line.md#the-fix) serves here too. A light load no longer excuses a leader if the answers of every quorum are slow on their way back. Another node then leads after about 1.6 s.

The first form failed two stories. Answers are also slow on a crowded path, which now does not count. And if all the voters beyond the slow links would rather not lead, the leader still invites one, which takes as long as before.

**What it costs.** Such a leader is ousted by an election, and does not hand over to an heir.

**Test.** `TestALeaderWhoseLinksTurnFairlySlowIsSoonReplaced`, which was an expected failure. This exact case has not run on real processes.
