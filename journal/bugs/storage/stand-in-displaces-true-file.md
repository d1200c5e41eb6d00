# An empty stand-in displaced the true log or base

**Found by** an independent test of [the fix for a displaced log](log-put-back-displaced.md), by a model, in two forms: an empty file in the moved log's place, and logs and bases that were moved together.

**How it showed.** The true files came back while the node ran. It set them aside as strangers, and wrote its own empty ones. On a majority that halted the ledger.

**Cause.** Twice we had listed the ways in which a ledger can know at its opening that files are missing. It cannot always know.

**Fix.** The rule is now at the place that displaces: a ledger that has written no frame, and holds nothing in a file, leaves the file that has taken its place.

**Test.** `TestALogThatIsPutBackWhileTheLedgerIsOpenStays`, whose three new cases failed without the fix.

**Cost.** None.
