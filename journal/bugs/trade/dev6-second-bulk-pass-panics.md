# A second bulk issue over the same items crashed the program

**Found by.** An independent test of the fix for a bulk issue's memory, by a model.

**How it showed.** A Go program passed one source with a faulty line to `bulk.Issue` twice, and died with "close of closed channel".

**Cause.** Each pass copied such an item, and all copies shared the channel that says it has its outcome.

**Fix.** Each pass makes its own channels.

**Test.** `TestASourceCanBeIssuedTwice`. The find's script failed on the old code, and now holds with its control.

**Cost.** None.
