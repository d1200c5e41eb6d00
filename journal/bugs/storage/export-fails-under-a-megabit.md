# An export can still give up on lines to buckets of under 1 Mbit/s

**Found by** the author of [the fix for 1 Mbit/s](sto6-export-fails-on-narrow-line.md), a model, with the same case on narrower lines.

**How it showed.** At 0.5 and 0.3 Mbit/s, `export` gave up with "not now", though a bucket counts as working down to 32 KiB a second.

**Cause.** The least read was 256 KiB, which takes 4 to 7 s there.

**A fix in part.** A read shrinks with the line's width, down to 16 KiB, but not with its delay. One read's time cannot tell those apart. But each reader first fetches a small page of the index, whose time is mostly delay.
So a read asks for what should take one second longer than that page did. The first read goes by the page's pace, and each later one by that of the read before.

**It stays open.** On real nodes at 0.3 Mbit/s, and on a busy machine, an export still gave up. One likely cause is the node's own check of its bucket, whose reads of 256 KiB share the line.
`TestAReaderSharesANarrowLineWithTheNodesOwnCheck` has that as the expected failure. The export's other pages share the line too.

**Test.** `TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead` had the expected failure at 500 kbit/s, and now also runs at 270.

**Cost.** The first read from a far bucket may be smaller than 256 KiB.
