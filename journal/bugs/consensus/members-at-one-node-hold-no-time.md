# Members that all reach one follower do not stop a leap (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** the work on [members that reach only their own nodes](core4-own-node-members-hold-no-time.md), in the simulator, by a model.

**How it shows.** All voters start five hours ahead. Members with the right time reach only one follower, and ledger time leaps.

**Cause.** The leader did not believe one node's report, since a dishonest node could make it up after an outage, and use a credit that has expired.

**Fix, for a set that bears no dishonest voter.** That doubt protects nothing there, since such a voter can fork the ledger. A ping now says whether its time is that of several members, and one voter's word for that counts.
It can only hold time back.

**Test.** `TestMembersThatAllReachOneFollowerHoldLedgerTime`, whose odd case was the expected failure. It has been shown in the simulator only.

**Cost.** After an outage of such a set, two members with slow clocks hold ledger time back from any one voter, while no other member is connected.

**What is left.** In an even set the leader gets the same messages as in `TestOneNodesWordOfTheMembersTimeStopsNoLeap`, where the follower lies. No rule can pass both stories. We weighed two ways out, and built neither:

- Members sign their clocks. The signature must cover something newer than the outage, or an old one would do. That needs new calls in the SDK, and signatures from HSMs.
- The leader believes one node there too. A dishonest leader can hold ledger time back already, and a dishonest follower then could as well.
