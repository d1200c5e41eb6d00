# An open proposal was called lapsed

**Found by** an independent test, by a model.

**How it showed.** Beside a follower that was 15 days fast, a few reads in 100 called a new proposal lapsed. It then passed.

**Cause.** The first is that of [entry-clock-sets-expiry](entry-clock-sets-expiry.md). The client also judged the row by the time
after the read, so a stale or slow read could miss a deciding vote that had come in time.

**Fix.** A linearizable read judges by the time at which it began, and a stale one by its state's last entry.

**Test.** `TestOnlyAReadThatSawEveryVoteInTimeCallsAProposalLapsed`.

**Cost.** On an idle ledger a stale read may say "open" for up to an hour past the deadline.

**Left.** Until an entry is dated past the deadline, "lapsed" rests on the voters' clocks. A leader whose median is then earlier could still take a vote. That is by reading, and was not run.
