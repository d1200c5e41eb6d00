# Ledger time follows the voters' wrong clocks if no member knows better

**Open,** as `most-clocks-wrong`.

**Found by** a model that read the history of 0.4.0. [The members' clocks](../../decisions/members-clocks.md) had fixed the usual case. The rest had lost its test, and had become a limit in the manual.

**How it shows.** All voters start 20 hours ahead. If no member tells the time, or the members share the fault, the first write is dated 20 hours ahead, and ledger time never goes back.

**Why it is not fixed.** Every input of the nodes is the same as after a power cut of 20 hours, when a write must be saved within 2 s and dated right. Only a further source of time, or an operator's word, could tell the two apart.

**Test.** `TestAllNodesStartHoursAheadAndNoMemberKnowsBetter` has the old steps as an expected failure.
