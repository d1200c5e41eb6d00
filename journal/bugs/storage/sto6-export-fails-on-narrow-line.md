# An export gives up when the nodes have narrow lines to their buckets

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** Each node had a sound line of 1 Mbit/s to its bucket. An export gave up after about 14,000 entries, and said that its own earlier calls had used up its share of the node.

**Cause.** A reader that goes on asks the bucket for twice as much each time, up to 1 MiB. That takes over 8 s on such a line, and a client waits 10 s in all. A page's [limit of time](sto5-trickling-bucket-holds-receipts.md) is looked at only between reads.

**Fix.** A read grows only to what should take one second, at the pace of the one before. It is never less than the first, 256 KiB.

**A wrong guess.** The nodes still read about three times what the export stores. Letting a reader wait for a read under way changed little (296 tiles in a minute against 280), so that was taken out again. The repeats probably go to the other nodes.

**Rejected.** Letting it shrink further would make ever smaller requests of a bucket that is wide but slow to answer. So [still narrower lines](export-fails-under-a-megabit.md) stay open.

**Where else.** The keeper reads 2 MiB at once, but no caller waits for that.

**Test.** `TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead` failed before the fix.

**Cost.** A bucket whose reads take over half a second gets up to four times as many.
