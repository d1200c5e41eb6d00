# A retired node whose ledger ended inside a hole gave none of its history

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** All voters lost the file in which a retired node's ledger ends. They fetched nothing from it, `status` did not call its part lost, and no voter became ready.

**Cause.** The source proved each piece against its own size, at which the voters no longer knew their root. And `status` counted it for all below its commit, also for what no voter could take.

**Fix.** A node asks for proofs against the largest size at which it knows its root, as it did for exports. It reports that size for each retired node, and `status` counts
no more of one than some voter can check. A lead was true too: beyond 1,024 holes a node's account of itself is abridged, so it was not asked for what it held between
the last ones, and could be called safe with the only copy. It is now asked again for each chunk, and judges itself by all its holes.

**Tests.** `TestARetireeWhoseLedgerEndsInsideAHoleGivesItsWholeBundles`, `TestARetireeWithTooManyHolesToListGivesWhatLiesBetweenTheLast`, `TestARetireeCountsOnlyForWhatSomeVoterCanCheck`.

**Cost.** The retired node's last part of a bundle counts as lost. If every voter has lost the index too, so may all of it: nothing then ties those entries to the voters' tree.
