# An offer that both sides had read as lapsed was taken

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** One clock of four was two minutes slow. Reads showed an offer as lapsed. A voter with a right clock was stopped, and the offer was then taken, in an entry dated 15 s before it was sent.

**Causes.** There were two, and either fix alone would have passed the script.

1. Reads judged a deadline by the time that the nodes tell, which no entry records, and which can go back.
2. The leader dates by the latest time that a majority is known to have reached. In a bare majority that is the slowest clock, so one slow clock stopped ledger time.

**Fix.** A read goes only by the date of the last entry that it has seen (`lapses`). That holds for offers, credits and proposals, in every list, and for a preview's refusal.
On an idle ledger that date stands still. So if the clocks say that a deadline has come, a linearizable read makes the new call Date, the leader appends a root entry, and the client reads again.

The leader also keeps the pace that the ledger has had, by its monotonic clock, as long as most of the clocks that it knows are not behind that.

**What we did not do.**

- A root entry for every linearizable read of an idle ledger needs no new call, but each health check would then grow the ledger.
- A leader that watches all deadlines needs an index of them.
- The leader could keep its last median while clocks are missing. A node begins with its own clock as that median, so two fast clocks in a bare majority of five voters would have moved time ahead.

The request travels in a field that 0.4.0 sends as 0 and ignores. While a node of 0.4.0 leads or answers, a lapse shows only with the next entry.

**Tests.** `TestAnOfferIsReadAsLapsedOnlyOnceAnEntryIsDatedPastIt`, `TestOnlyAReadThatSawEveryVoteInTimeCallsAProposalLapsed` and `TestOneSlowClockInABareMajorityDoesNotStopLedgerTime`. All fail on 0.4.0.

**Cost.** The first read after a deadline on an idle ledger takes two more round trips and adds one root entry. A stale read of an idle ledger shows a lapse up to an hour late.
