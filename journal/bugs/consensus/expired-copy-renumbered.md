# A dishonest node could renumber an expired copy after a vote on time

**Found by** a model that read [the first fix](time-vote-revives-a-stray.md).

**Cause.** The count of resets was only in a request's number, which none but a guard signs. And only the leader looked at it.

**Fix.** A request signs the count, as a new part of its extras that is left out while it is 0. `apply` calls a request expired if it has a lower count than the ledger, and expires before the latest date that the log had reached. So followers check it too.
The SDK signs only a count that a verified read has shown. A node's word will not do, since it could tell the next count before the vote, and keep the request until after it.

**Drafts** take the count from the roster. One that is prepared without the ledger has none, and works unless the leap has passed its expiry. The refusal then names the count, and the draft must be signed again with it.

**Not chosen.**

- Signing the whole number after a reset. A draft is numbered only when it is submitted, and each request would grow by 16 bytes and not one.
- Refusing every request with a lower count. That would void all drafts that are under way, and every one that is prepared without the ledger.

**Cost.** After a reset, a client's first write goes round until one read has ended.

**Tests.** `TestNoNodeCanRenumberACopyThatHasExpired`, `TestNoFollowerTakesARequestThatHadExpiredBeforeAReset` and `TestADraftNeedsTheCountOfResetsOnlyIfTheLeapHasPassedItsExpiry`. On real nodes, `TestAnOfferLapsesInAnOutageAndAVoteUndoesThatIfThereWasNone` writes and drafts after the vote. No test has a node that tells the count too high.
