# The repeat of an issue that 0.2.0 had saved was refused

**Found by** an independent test of the clients, by a model, which issued a house bill that cites its master bill.

**How it showed.** After the upgrade the same command, bulk run or request was "refused", though the bill was live. So its receipt and salt could not be got back.

**Cause.** Our own new checks of a file ran before any node was asked.

**Fix.** Such an objection is now final only once a read has shown that this issue cannot be saved already (`ErrUnfit`, `mayRepeatIssue`). The file still cannot be issued anew.

**Test.** `TestAnIssueThatAnEarlierReleaseSavedCanBeRepeatedThoughItsFileIsNowRefused`.

**Cost.** Refusing such a file takes a read, so with no majority it is "not now". `--dry-run` still asks no node.
