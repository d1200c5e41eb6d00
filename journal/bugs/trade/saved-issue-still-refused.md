# More issues that 0.2.0 had saved were refused on a repeat

**Found by** an independent test of the clients, by a model, which repeated 265 issues of 0.2.0 with this release.

**How it showed.** 0.2.0 did not read `documentParties` as a list, or under `data`, so it took a flag that named another party than the file's
code. The repeat was "refused", and for 11 issues no flag gave the receipt and salt. Ten more were "refused" unless `--blank` was added.

**Cause.** The fix of [saved-issue-refused-after-upgrade](saved-issue-refused-after-upgrade.md) marked only two objections as `ErrUnfit`. Those about the parties were final
before any node was asked.

**Fix.** Once the number, the kind and the holder are known, every objection is `ErrUnfit`. With no title named, the terms that are
tried are the caller's own. They are sent only if their version is used up, so they cannot be saved anew. If they conflict, the objection is reported.

**Test.** `TestAnIssueWhosePartiesAnEarlierReleaseDidNotReadCanBeRepeated`. `TestTermsOfAnIssue` checks that refused terms stay refused when they are completed
again. Of the 265 repeats, 229 now give their receipt as they are, and the other 36 with `--blank`. For 352 new issues, alone and in bulk, the outcome is as before the change.

**What remains.** For 28 of the 36, the single command asks for a flag before it asks a node. The other 8 went to bearer though the file has a
coded party. Their repeat now names that party, so it is another write, and a true conflict.

**Cost.** In bulk, the SDK and the gateway, refusing a bill for its parties takes a read, so with no majority it is "not now". Such
documents no longer count towards the 1,000 failures that end a bulk run.
