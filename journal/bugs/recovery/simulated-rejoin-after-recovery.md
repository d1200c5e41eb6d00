# A wiped voter refused the second of two recovery orders in a row

**Found by** 25 of 100,000 seeds of `TestSeedsWithARecovery`, which broke its rule `live-rejoin`.

**Cause.** A follower refuses more than twice `UncommittedBytes` without a root entry, so that a dishonest leader cannot fill its disk. If nothing commits between two recoveries, their orders follow each other with no root entry.
A voter that caught up from an empty disk counted the first against that limit, and refused the second for ever. The simulator's limit is tiny. A real node would need over 500 orders in a row.

**Fix.** An order is exempt from that limit. The log takes only the orders that the node has installed, so a leader gains nothing.

**Test.** `TestAWipedVoterTakesOrdersInARow`.
