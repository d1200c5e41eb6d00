# Members that reached only their own nodes did not hold ledger time

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** Five members with the right time were each connected to their own node. The other seven voters were restarted five hours ahead, and ledger time went with them for good.

**Cause.** A node held only its own clock to the members that it had heard itself. So it took a majority of the voters with a client each, where the manual promised that two members are enough.

**Fix.** Each ping carries the members' time as the sender has heard it, and a node pings at once when it first hears that. The voters' median is held to the median of those reports, one for each owner (`weighMembers`).
The time travels in a field that a ping of 0.4.0 has and ignores.

One other owner's report alone does not count, since that owner could then hold ledger time back after an outage, and use a credit that has expired.
So members that all reach only one follower of an even set [still do not stop a leap](members-at-one-node-hold-no-time.md).

**The same mistake elsewhere.** A lone member counted at its own voter, but not at its own observer or joiner. It does now. See also [a leader that has stayed up](core4-survivor-leaps-time.md),
[small steps](rec5-small-steps-carry-time-off.md) and [joiners](rec5-joiners-drop-members-clocks.md).

**Tests.** `TestMembersThatReachOnlyTheirOwnNodesHoldLedgerTime` fails on 0.4.0. Its first form passed there, since the story allowed no election. `TestOneNodesWordOfTheMembersTimeStopsNoLeap` holds the other side.

**Cost.** Five bytes in a ping. After an outage, members whose clocks are slow now hold ledger time back wherever they are connected.
