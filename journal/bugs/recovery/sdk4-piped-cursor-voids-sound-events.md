# A piped feed was told that saved events were void

**Found by** an independent test of the SDK, by a model. The late mark below was a reader's lead.

**How it showed.** A piped feed ran through a recovery that lost nothing. At its next start it was told to undo all that it had handled since.

**Cause.** `feed done` joined a position of the new era to the era in the cursor's file, which a piped feed never rewrites.

**The same mistake elsewhere.** A reader has always handled more than its cursor shows. If the cursor lay within the base and unmarked events past it, a restart went on without a word.
The reader kept those void events, and its late `feed done` skipped the new events at their positions. A handler of `--exec` that crashed before the cursor moved kept them too.

**Fix.** Before a feed hands events out, it records how far they go, with their era, in a file beside the cursor. At a start that place must stand too.
`feed done` takes the era from there and, on a recovered ledger, refuses a position that the feed has not reached. A piped feed still never writes the cursor while it runs, so the two need no lock.

**What stays.** A mark is a bare position. Once the new feed has passed it, a mark from a reader that outlived the old feed cannot be told from a new one.

**Tests.** `TestAPipedFeedIsMarkedInTheEraOfItsEvents` and `TestVoidEventsCountBeforeTheyAreMarked`. Both fail on 0.4.0.

**Cost.** A feed with a cursor replaces one more synced file for each run of events.
