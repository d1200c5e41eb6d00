# After a lost transfer or endorsement, a feed omits events from before version 3 (open)

**Found by** an independent test of the operator's tools, by a model, which saw two nodes' feeds differ by 3 events. [The fix for old feeds](bug-feed-before-version-3.md) had named the omission as a limit.

**How it shows.** Under 0.2.0, bank1 transferred a bill to bank2, the shipper made three notes on it, and bank2 passed it on. After the upgrade the first transfer was lost on three real nodes, and the loss accepted.
Two nodes had to rebuild their index of feeds. At fe35267, the feeds past the loss had:

| the three notes, in the feed of | index from before the loss | rebuilt index | once the range was back |
|---|---|---|---|
| bank2, which held the bill | **missing** | **missing** | there |
| bank1, which no longer did | absent, rightly | there, needlessly | absent |

So the difference between nodes is only in events too many, which any member may read. But every node leaves out events that bank2 should get, and the feed exits 0.

**Cause.** Before version 3 only a bill's earlier entries tell who had it. `Witness.before` skips one whose loss is accepted, and so names the holder before. The index only narrows what the witness is asked about:
an old one rules bank1 out, but cannot put bank2 in. An event is right if it names the member, or if the bill has not changed since. Events under version 3 have a row of their own, and are right.

**Tried.** No fix. One could give such an event to every member, as the rebuilt index already lists it for all. An old index would then serve exactly the right ones.

**Test.** `TestAHolderByALostEntryIsToldOfLaterNotes` is expected to fail, as `feed-omits-after-lost-move`. It also holds the last two cases to be right.
