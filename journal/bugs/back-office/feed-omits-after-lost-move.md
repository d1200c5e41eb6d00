# After a lost transfer or endorsement, a feed omitted events from before version 3

**Found by** an independent test of the operator's tools, by a model, which saw two nodes' feeds differ by 3 events. [The fix for old feeds](feed-before-version-3.md) had named the omission as a limit.

**How it shows.** Under 0.2.0, bank1 transferred a bill to bank2, the shipper made three notes on it, and bank2 passed it on. After the upgrade the first transfer was lost on three real nodes, and the loss accepted.
Two nodes had to rebuild their index of feeds. At fe35267, the feeds past the loss had:

| the three notes, in the feed of | index from before the loss | rebuilt index | once the range was back |
|---|---|---|---|
| bank2, which held the bill | **missing** | **missing** | there |
| bank1, which no longer did | absent, rightly | there, needlessly | absent |

So the difference between nodes is only in events too many, which any member may read. But every node leaves out events that bank2 should get, and the feed exits 0.

**Cause.** Before version 3 only a bill's earlier entries tell who had it. `Witness.before` skips one whose loss is accepted, and so names the holder before. The index only narrows what the witness is asked about:
an old one rules bank1 out, but cannot put bank2 in. An event is right if it names the member, or if the bill has not changed since. Events under version 3 have a row of their own, and are right.

**Fix.** Such an event goes to every member that the index lists it for. A rebuilt index lists it for all, and an old one for exactly the right ones.

**Test.** `TestAHolderByALostEntryIsToldOfLaterNotes` failed before. The tester's script was run again on three real nodes: no feed lacked an event. A node with a rebuilt index gave 13 to 20 too many, in feeds of 5,000 to 61,000, and one with its old index none.

**Cost.** After such a loss, a node with a rebuilt index gives those events to members that had no part in them. Any member may read them anyway.
