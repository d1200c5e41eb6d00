# The entries beside an export's gap were not filled in

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With an export that lacked entries 0 to 31, entries 32 to 255 never came back, and no node became ready.

**Cause.** `FillFrom` cut a hole into pieces of 256, and the export refuses a piece that touches a gap.

**Fix.** The export's gaps are taken out first, by the code that does so for a peer's holes. `node fill` says when the export lacks the rest too.

**Test.** `TestTheEntriesBesideAnExportsGapAreFilledIn`, which failed before. The find's script and its control exit 0. It costs nothing.
