# Two slow gateways backdate writes after an outage (fixed from version 6)

[Version 6 has replaced this dating.](wrong-clocks-decided-deadlines.md)

**Found by** an independent test of the members' clocks, by a model. Release 0.4.0 has it too.

**How it shows.** Twelve voters come back from five hours off, with the right time. So do ten members, each at its own node. Two gateways have the time of the power cut, and reach every node. Writes are dated five hours back, and a lapsed offer is taken.

**Cause.** The two are most of the members at each node. So they hold each node's own clock back, and each node's report too.

**Why it stays.** Take voters that start five hours fast, with ten gateways that share their clocks, and two members that have the right time. The nodes get the same messages as in the case above.
Ledger time is promised to stay there, and it does. To count each member once would date the one case right and make the other leap. A lag ends when the two clocks are set, and a leap cannot be undone.

**Not built.** The leader could take no writes while the two sides disagree. Neither case would then get a wrong date, but any two members could halt the ledger after an outage.

**Test.** `TestTwoGatewaysAtEveryNodeAgainstAllVotersAndTheirOwners` judges one story both ways. The way in which the two are slow is expected to fail.
