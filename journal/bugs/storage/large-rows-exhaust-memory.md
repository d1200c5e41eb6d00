# After large records were blanked, every start needed gigabytes

**Found by** an independent test of disk faults, by a model.

**How it showed.** A member set 12,000 records of 64,000 bytes to one byte each. A node that was then killed passed 2.2 GB in its replay, at every start.

**Cause.** Every bound counted the bytes of entries or of new values. But an entry of 30 bytes can name a row of 64 KB, and the old row was copied when it was
fetched ahead, and again into the log of versions.

**Fix.**
- A batch holds at most 512 bytes for each row that it wants. The rest are read in order (`state/fetch.go`). That covers replay, followers and the leader.
- A look-up in the store reads at most 1 MiB at once, or one row (`store/load.go`).
- The store goes to disk once 128 MiB of rows have been written or replaced, which keeps the replay short.
- A follower that catches up gets a certificate about every 4,096 entries at the latest, and keeps further appends waiting while its store lags (`consensus/gaps.go`).

The start in the original case now takes 204 MB. With 30,000 such records, a follower that had been stopped during the blanking took 919 MB to catch up.

**Tests.** `TestRowsAreFetchedAheadInProportionToTheEntries`, `TestALoadOfLargeRowsReadsFewAtOnce`, `TestAFollowerThatCatchesUpWaitsForItsStore` and
`TestNoMessageOfHistoryHasVeryManyEntries` each fail without their part. `TestReplacingLargeRowsSavesTheState` covers the saving.

**Cost.** A large row is read twice, the second time on the ordered goroutine. So writes to large records are slower, and delay others by that read.

**What is left.** Changes stay in memory until they commit. History from an export has no certificates inside it, so a follower that is fed from it still holds the whole range.

**Wrong guess.** The first three parts seemed enough, and the original case passed. But the follower above still took 2,059 MB: it applied the leader's whole window before
the first sync let its store begin.
