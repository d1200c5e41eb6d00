# Most voters' wrong clocks carry ledger time off

**Found by** the work on [clocks that jump](../../decisions/ledger-time.md), by a model.

**How it shows.** All nodes start 20 hours fast, and ledger time follows for good.

**Why no fix was made.** The nodes see the same disks, clocks and messages as after a power cut of 20 hours, when they must go on and date entries by their clocks.
Whatever they do in one case they do in the other. The same holds for a jump that outlasts the wait, and machines that were suspended.
Only a source of time outside the voters, or a vote after each outage, could tell them apart. No change was tried.

**Test.** `TestAllNodesStartHoursAheadAndLedgerTimeStays` is expected to fail.

**Fixed in 0.4.0** by [the members' clocks](../../decisions/members-clocks.md), which are a source of time outside the voters. The test is now a plain one.
