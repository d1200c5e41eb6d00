# One slow client at the leader held ledger time back after an outage

**Found by** an independent test of [the fix that holds the median to the members' clocks](core4-own-node-members-hold-no-time.md), by a model. That fix caused it, so no release had it.

**How it showed.** After an outage of two hours, the only client was of the leader's own member, with a slow clock. It took an offer that had ended an hour before.

**Cause.** A lone member counts at its own node. That used to hold only that node's clock, and now held the median too. We had seen this, and wrongly passed it as no worse than a dishonest leader. But it takes only one wrong clock.

**Fix.** The median is held only by two members, whether they have spoken at this node or at two.

**Test.** `TestTheLeadersOwnMemberAloneStopsNoLeap`, which failed before the fix.

**Cost.** None.
