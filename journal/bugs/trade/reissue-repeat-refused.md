# The repeat of a reissue was refused for ever

Found by an independent test of the SDK, by a model.

**How it showed.** A reissue that reached no node printed a command with `--version 0`, which the ledger refuses.

**Cause.** The version was fixed before anything had been read. It was also fixed from a stale read, so a follower that lagged gave the same
result.

**Fix.** An issue reads its version linearizably. If it cannot, the version stays open and its repeats agree on one, as for other events.
The second try after a conflict is gone.

**Test.** `TestTheRepeatOfAReissueThatReadNoCurrentStateIsSavedOnce`. `TestThePrintedCommandIssuesAVoidBillAgain` now expects `--attempt`
where a minority answers; the rest of it is unchanged.

**Cost.** An issue that names no version costs one round among the nodes. `AtVersion(0)` and the gateway do not.
