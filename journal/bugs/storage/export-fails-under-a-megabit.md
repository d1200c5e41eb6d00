# An export can still give up on lines to buckets of under 1 Mbit/s

**Found by** the author of [the fix for 1 Mbit/s](sto6-export-fails-on-narrow-line.md), a model, with the same case on narrower lines. **It is open.**

**How it shows.** At 0.5 and 0.3 Mbit/s, `export` with its default timeout gives up with "not now". A bucket counts as working down to 32 KiB a second.

**Cause, by reading.** The least read for a page is 256 KiB, which takes 4 to 7 s there, and reads for different pages share the line.

**Why it is open.** The least read would have to shrink with the line's width, but not with its delay, and the time of one read does not tell them apart. That was not tried.

**Test.** `TestOnANarrowLineNoReaderWaitsLongForWhatIsReadAhead` has the expected failure.
