# An export gave up on lines to buckets of under 1 Mbit/s

**Found by** the author of [the fix for 1 Mbit/s](sto6-export-fails-on-narrow-line.md), a model, with the same case on narrower lines.

**How it showed.** At 0.5 and 0.3 Mbit/s, `export` gave up with "not now", though a bucket counts as working down to 32 KiB a second.

**Cause.** The least read was 256 KiB, which takes 4 to 7 s there.

**A fix in part.** A read shrinks with the line's width, down to 16 KiB, but not with its delay. One read's time cannot tell those apart. But each reader first fetches a small page of the index, whose time is mostly delay.
So a read asks for what should take one second longer than that page did. The first read goes by the page's pace, and each later one by that of the read before.

**The rest.** On real nodes at 0.3 Mbit/s an export still gave up. The node's own check of its bucket read 256 KiB at a time on the same line, and now shrinks its reads too.
`TestAReaderSharesANarrowLineWithTheNodesOwnCheck` was the expected failure. And under [the rule of keepers](../../decisions/keepers.md), every majority has a node that needs no bucket.

**Test.** `TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead` had the expected failure at 500 kbit/s, and now also runs at 270.

**Cost.** The first read from a far bucket may be smaller than 256 KiB.
