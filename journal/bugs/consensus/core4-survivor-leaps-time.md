# A leader that had stayed up leapt with voters that came back hours ahead

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** Three voters of four lost power, and came back five hours ahead. A write that waited was dated by them, though its leader and three members had the right time.

**Cause.** The leader held its own clock to the members', but not the voters' median. Its wait for members to connect went by its own uptime, so it was long over.

**Fix.** [The median is held to the members' clocks](core4-own-node-members-hold-no-time.md). The second of waiting, and the hour in which only a write makes a leap, now begin when a majority's clocks are known again.

**Test.** `TestALeaderThatHasStayedUpMakesNoLeapWithThoseThatComeBack`, whose first case fails on 0.4.0.
We also wrote a case in which members had been connected before the outage, and nowhere after it. That leaps if a restarted node is elected, since no node passes on what it has only been told. No promise covers it, and we dropped it.

**Cost.** After an outage of over five minutes, the first write waits until a majority has been back for a second.
