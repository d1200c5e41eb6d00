# A pack that the node may not open can still stop its start

**Found by** an independent test of the fixes to storage, by a model. **It is open.**

**How it shows.** While a node is stopped, root replaces one of its packs by a copy that only root may read. The node exits with "permission denied" and the file's name. Had the pack been deleted, it would start and fetch it.

**Cause.** [An earlier fix](lead4-root-copied-pack-stops-next-start.md) refuses a start at which such a pack would leave a new hole. The log and the manual said that the node does without the pack. Both are now true.

**Why it is open.** The refusal could be kept for an archive of which no pack can be opened. But every tool that opens a ledger would then take an unreadable pack for a lost one, though one `chown` brings it back.
That needs a kind of hole that is unknown and not absent, and was not tried.

**Test.** `TestAStartWithoutOnePackThatMayNotBeOpened` is the expected failure.
