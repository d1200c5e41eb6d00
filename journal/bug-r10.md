# "Not now" that could never lift

**Found by** the project's own review, which recorded three cases.

**A late vote on an idle ledger: fixed.** A deadline that has passed only by the leader's clock is no ground for a refusal, and an idle ledger dates an entry once an hour.
The leader now appends a root entry when it holds back such a refusal, so the repeat is refused. The same holds for a credit that is issued past its expiry.
`TestALateVoteAsksForTheRootEntryThatMakesItsRefusalFinal` shows it. It costs one root entry.

**A revoked key: left.** An earlier copy of the write may be saved, so "refused" could be false, and a node may not tell a revoked key what the ledger holds. The same write under a live key gets the true answer.

**A member that leaves or is succeeded: left.** With its excuse removed, the test that tries every order of events showed over 20 kinds. Most are writes in another's name, which a vote could
still allow unless the document rules them out for good. The rest depend on which successors later votes may name. Calling one of them refused by mistake would be a wrong answer, where "not now" costs only a repeat, so no change was made.
