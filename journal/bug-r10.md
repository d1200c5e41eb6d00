# "Not now" that could never lift

**Found by** the project's own review, which recorded three cases.

**A late vote on an idle ledger: fixed.** A deadline that has passed only by the leader's clock is no ground for a refusal, and an idle ledger dates an entry once an hour.
The leader now appends a root entry when it holds back such a refusal, so the repeat is refused. The same holds for a credit that is issued past its expiry.
`TestALateVoteAsksForTheRootEntryThatMakesItsRefusalFinal` shows it. It costs one root entry.

**A revoked key: left.** An earlier copy of the write may be saved, so "refused" could be false, and a node may not tell a revoked key what the ledger holds. The same write under a live key gets the true answer.

**A write in another's name: fixed in part.** It was "not now" (`not-successor`) before any other rule was asked. The other rules now judge it as if the succession had come, and a refusal by them stands.
`TestAWriteInAnothersNameIsRefusedIfNoSuccessionCouldSaveIt` shows it. No saved write changes, so it holds under every version.

**The rest of leaving and succession: left.** Taking the named member for one that has left in every rule would refuse more. That was tried, and the test of every order of events found writes that were
refused and later saved: a bank can still confirm before it leaves. What remains depends on the order of later votes and events. A wrong refusal is a wrong answer, where "not now" costs only a repeat.
`TestEverySequenceOfEvents` shows it as a known bug.
