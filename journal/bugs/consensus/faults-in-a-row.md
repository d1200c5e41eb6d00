# The waits for leaders that fall silent in a row add up (open)

**Found by** [a model's record of clients' calls](../../checks/record-of-0.4.0.md).

**How it shows.** In `TestThreeLeadersFallSilentInARowBetweenRegions` each new leader is paused as it wins. No write is saved for 2.1 s.

**Cause.** The three changes take 664, 674 and 764 ms at a round trip of 180 ms. Each is 300 ms of silence, 180 for the pre-votes and 180 for the votes, and the last adds 90 for the last heartbeat's way.
That is 2,070 of the 2,101 ms. No voter gives way, and no vote is split.

**What was tried.** [One progress timer](../../decisions/one-progress-timer.md) changed nothing. A silence of 250 ms passes this story, but we did not keep it: a fourth loss would break the bound again,
and the seeds on lines demand that an outage of up to 250 ms, on top of a heartbeat's 50, cost no election.

**Why no timer can fix it.** Twelve voters can lose five leaders and keep a majority. Even with no pre-vote, each loss takes that silence and one round trip for the votes. With the commit, that is 5 × (300 + 180) + 180 = 2,580 ms.
`internal/budget` adds up the chains for one loss and for two, without a split vote.
