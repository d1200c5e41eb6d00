# "Not now" that could never lift

**Found by** the project's own review, which recorded three cases.

**A late vote on an idle ledger: fixed.** A deadline that has passed only by the leader's clock is no ground for a refusal, and an idle ledger dates an entry once an hour.
The leader now appends a root entry when it holds back such a refusal, so the repeat is refused. The same holds for a credit that is issued past its expiry.
`TestALateVoteAsksForTheRootEntryThatMakesItsRefusalFinal` shows it. It costs one root entry.

**A revoked key: left.** An earlier copy of the write may be saved, so "refused" could be false, and a node may not tell a revoked key what the ledger holds. The same write under a live key gets the true answer.

**A write in another's name: fixed.** It was "not now" (`not-successor`) before any other rule was asked. The other rules now judge it as if the succession had come, and a refusal by them stands.
`TestAWriteInAnothersNameIsRefusedIfNoSuccessionCouldSaveIt` shows it. No saved write changes, so it holds under every version.

**The rest of leaving and succession: fixed.** A first attempt took the named member for one that has left in every rule. The test of every order of events then found writes that were
refused and later saved: a bank can still confirm before it leaves. So the cases were sorted by event and rule, and most proved to be faults of the test. Its scenes have one leaver and no newcomer,
where a real ledger can have any number. It now also tries each waiting write after such votes, by the real rules (`explorevotes_test.go`). Three cases were left, and all are now refused:

| a write in another's name | why no vote could save it |
|---|---|
| honours its signer's own presentation, or answers its signer's own honour | It is saved only while the two are one party. |
| honours as a nominated bank that has not confirmed, and no longer can | It is saved only once that bank has left. |
| presents as a nominated or advising bank | The same. The explorer does not judge this one. |

No saved write changes, so this holds under every version. `TestEverySequenceOfEvents` has lost its excuse, and fails without the first two.
`TestNobodyWaitsToDoInALeaversNameWhatALeaverMayNot` shows the last two. `TestASuccessorAndItsLeaverAreOneParty` had wanted "not now" for the first, and now wants the refusal.
