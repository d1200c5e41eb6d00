# While a node of 0.2.0 leads, members can get round a stricter rule (gone with that release)

**Known from** [the fix for that rule](../governance/weakest-rule-limits-all.md), and shown on real processes by a model.

**How it shows.** The rule for auditors is 8, and that for members 7. Seven members vote themselves an eighth's keys, and remove an auditor with eight votes. 2 runs of 2, with one and with two nodes of three on 0.2.0. With all on 0.3.0 the seventh vote is declined.

**Cause.** Version 2 of `apply` allows the vote, and is frozen. Only a leader of 0.3.0 keeps it out.

**What was tried.** A follower of 0.3.0 undid such a vote after applying it, and refused it as it refuses a date. A leader that has no quorum left then resigns. A committed vote it must take, or it stops.
A vote that a new leader has inherited may be committed already, so one build took that after 5 s, as it does a date, and the other never.

| voters | on 0.2.0 | inherited votes | the seventh vote |
|---|---|---|---|
| 3 | 2 | after 5 s | saved at once |
| 3 | 1 | after 5 s | declined by the next leader after 0.6 s, twice |
| 7 | 1 | after 5 s | the same, once |
| 7 | 3 | after 5 s | saved after 5.1 s in which nothing could commit, three times |
| 4 | 2 | after 5 s | the same, once |
| 7 | 3 | never | no answer when the client gave up after 10 s, twice |
| 4 | 2 | never | the same, once |

It worked only where the leader was the last node of 0.2.0. Any other such node has the vote in its log, and with the longer log it wins the election. So the attempt was dropped: through most of an upgrade
it stops no theft, and it lets one honest vote stall all writes.

**Why no follower can fix it.** While the nodes of 0.2.0 are a majority, they commit the vote and give its receipt with no word from the others. A follower that then refuses it can only stop, or fork. Nor can a later leader
discount the new keys: under 0.2.0 the same votes were the lawful way to replace a lost key, and the second proposal can pass before any upgrade.

**What ends it.** The upgrade of the last voter. Until then, members can make the rule for `rules`, and then that for `member`, as strict as the rest, which 0.2.0 enforces too.

**Test.** The script `weaker-rule-under-leader-of-0.2.0` is expected to fail. `NODES` and `OLD` choose the row.

**Gone in 0.4.0,** which [links to no node of 0.2.0](../../decisions/a-floor-for-old-releases.md). The script is gone too.
