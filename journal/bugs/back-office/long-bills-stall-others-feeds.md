# One member's long-lived bills stopped the others' feeds

**Found by** an independent test of the clients, by a model. Under 0.2.0 it moved 200 bills 11,000 times each.

**How it showed.** After the upgrade, another member's feed of the last 1,000 entries timed out, and went on doing so. The index took 170 s to build.

**Cause.** Our fix for [feeds before version 3](feed-before-version-3.md) replays a bill's past to find its holder and endorsee. It did so anew for each page, each retry and each segment of the index.

**Fix.** A node keeps who had a bill at every 64th change (`trade/recall.go`), for all pages and the index. So a past is replayed once for each start, and a retry goes on where the last try ended.

**Test.** `TestABillsLongPastIsReplayedOnceForAllWitnesses` counts the reads.

**Cost.** Up to 30 MB on a ledger with 16 million such changes; past that the node forgets them all and begins again. The first feed after a start can still take that one replay, about 10 µs for each change.

**A second fix.** The tester's script still failed its first half: the feed just after the upgrade timed out on three crowded cores, and all three later ones were served.
A page now [ends once it has replayed much](many-notes-stall-all-feeds.md), so the feed goes on page by page. On four crowded cores it was served in 22 s, and the script passed; the index took 357 s to build there.

**A third fix.** The index had worked out each entry's bystanders and kept them on disk, but a feed used it only to skip entries, and replayed the bills again for those that it listed. A feed now takes its word.
The index lists an entry for everybody when a lost entry hides its bystanders, and then also for strangers, so entries on that list are still worked out. A past is now replayed once in a node's life, in the background, and not once for each start.
`TestTheIndexListsABystanderFromBeforeVersion3` checks both cases. The tester's script was not run again.

**What stays open.** Until a node has indexed that time, its feed is slow, and the past of one entry's bills is replayed in one turn, however long it is. The endorsee can be as far back as the issue,
and rows from before version 3 do not say where. Reading forward from the head would serve most feeds, at the price of a second way to work out the same thing; it was not built.
`TestTheFirstWitnessOfALongLivedBillReadsLittle` is expected to fail.
