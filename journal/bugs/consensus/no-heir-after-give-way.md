# A leader with a hung disk had no heir among voters that had given way

**Found by.** An independent test of stalls on real processes, by a model.

**How it showed.** After SIGUSR1 to two of three voters, the third one's disk hung. It led on until 64 MiB were unsynced, and then every
write was "busy".

**Cause.** One bit of an ack meant a slow disk, missing history and reluctance. The leader passed the lead for its storage only to voters
without that bit. `stuckOnHole` and `behindSlowLinks` did the same, and `GiveWay` invited only one heir.

**Fix.** Acks say each of the three by itself (`consensus/traits.go`). A leader that must go invites the willing first, then the reluctant,
then the slow. `GiveWay` invites the next in turn first, and then the others. A node of 0.2.0 is sent no traits, and its one bit is read as
before.

**Wrong guesses and failed attempts.** Putting the reluctant at the end of one list was not enough: just after an election the willing heir
has not been heard yet, and a voter without the history got the lead.

On a crowded machine every voter is reluctant, for its slow syncs, which had kept the rules for slow links quiet. So a reluctant voter counts for
those only if it says that it is idle.

**Test.** `TestLeaderWhoseSyncsHangPassesTheLeadToVotersThatGaveWay`, `TestLeaderBehindSlowLinksIsReplacedByVotersThatGaveWay`,
`TestLeaderThatGivesWayTriesEveryHeir` and `TestANodeOfTheLastReleaseIsSentNothingThatItCannotRead`. The find's script: a gap of 0.1 s.

**Cost.** One byte in each ack. A voter that has given way may lead again within its hour, if the leader's disk or links fail.
