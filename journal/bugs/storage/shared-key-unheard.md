# A node dropped its packs before it had heard that another had its key

**Found by** reading, by the model that made [the fix for restarts](sto6-restart-forgets-shared-key.md).

**How it showed.** A node had never heard the other's key, or had lost `ledger/sharers`. It dropped its packs while the other was down, and did not fetch them back. One key could then delete two of the counted copies.

**Cause.** A node that had not answered counted as one with another key.

**Fix.** A node drops nothing until every voter and joiner has once told it its account. It saves all those claims, and not only the matches, so a restart during another member's outage costs nothing.
It forgets them if its own bucket has another owner at a start, since the others may have made the same move. `status` names the unheard nodes once more than four packs wait, and a minute has passed. Without that minute, nodes that started together warned of each other.

**Where else.** The first node by name could drop under an account where a later node had dropped before, as when it joined afterwards. Each claim now says whether its node has remote packs, and the first waits if so.
A node of 0.4.0, which refuses the question, counted as separate, and is now unheard.

**What stayed open** (`two-share-account-after-drops`). Two members that come under one account after they have compared, and have dropped packs, are warned and still count twice.
Only fetching the packs back would end that. But a claim cannot be proved, so one member could then fill the disks of all whose accounts it can guess. With two other members' claims the packs do come back.

**Tests.** `TestNothingIsDroppedUntilEveryVoterHasBeenHeard` has the case that was the expected failure. `TestTheFirstNodeOfAnAccountWaitsForOneThatHasDroppedPacks` has the late first node.

**Cost.** A node with a new bucket or disk keeps history on its disk for as long as a voter has been down, or without its bucket, ever since. No packs are dropped while a voter runs 0.4.0. A dishonest voter can stop a new node's drops by silence, until it is retired.

**Closed** by [the rule of keepers](../../decisions/keepers.md). What becomes of the buckets after a drop no longer matters. In `TestPacksComeBackWhenTheKeepersShareShrinks` the nodes share one bucket, and it is deleted.
