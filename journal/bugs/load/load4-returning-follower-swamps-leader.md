# A starved follower that came back made the leader take gigabytes and lose the lead

**Found by** an independent test of 0.4.0 under load, by a model.

**How it showed.** One follower of four hung for 50 s in a read, and its link was replaced just as the read returned. At 20,000 writes a second the leader grew to 3.2 GB, fell silent and was deposed. 162,000 writes waited over 2 s, and the worst 6.9 s.

**Cause.** On the new link the leader stepped back, and began to read a window from its files. The follower then acknowledged the old link's appends one by one. Each acknowledgement restarted its stream, which forgot the read under way and began another.

Two bounds also counted less than was held.

- A message from the files is cut at a waypoint. The cut slice kept the rest of the entries that had been read, and no window counted those.
- A follower with a cold state read the rows of every waiting append ahead, but its bound of 64 MiB counted only the frames.

**Fix.**

- The core already listed the reads under way, to notice a disk that hangs. `fetchFor` now begins no second one for a follower, in any epoch or term. Committed entries do not go stale, so an answer is used whenever the stream waits at its position, and a `Fetch` no longer carries a term or an epoch.
- A message that is cut is copied.
- Only the next 16 appends have their rows read ahead. The bound on the others counts their decoded entries too.

**Not taken.** Leaving `fetching` set across a restart is shorter. But then a read that hangs would hold up a follower that could now be fed from memory, and a new term would forget the read.

**Where else.** A supplier already had one read for each node that asks. Excerpts are read by two goroutines from bounded queues.

**Tests.** `TestALeaderReadsForAReturningFollowerOneFetchAtATime` counted ten reads on the old code. It showed nothing at first, since its few entries fitted one message, which the leader sends from memory.
`TestNoMessageOfHistoryHasVeryManyEntries` fails on the old code for the cut slice. `TestOnlyTheNextFewAppendsHoldTheirRows` tests a new type, so it has not run on the old code.
In the find's case the worst write now waits 0.08 s, with no election, and the largest node is the follower, with 842 MB.

Nothing proves that this is why two voters took 2.9 and 5.3 GB on the ledger of 400 GB. That run has not been repeated.

**Cost.** A follower whose stream restarts may wait for one needless read. One slow read of rows now stops the reading ahead 16 appends later. What that costs a node with a cold state has not been measured.
