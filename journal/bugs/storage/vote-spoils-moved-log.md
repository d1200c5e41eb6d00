# A vote spoiled a log that had only been moved

**Found by** an independent test of [the fix for damaged last frames](../disks/last-frames-of-a-majority-damaged.md), by a model. That fix caused it.

**How it showed.** Two nodes of three, with their logs moved away, voted for the third, which then died. With the logs back they still could not go on without it.

**Cause.** Storing the vote gave the damaged log up, and rewrote the base.

**Fix.** The counter keeps such a vote anyway, so a damaged ledger writes nothing until it has entries, a certificate or a stamp to store.

**Test.** `TestAVoteSpoilsNoLogThatCanBePutBack`.

**Cost.** None.
