# One stalled connection behind a proxy stopped all commits

**Found by** an independent test of stalls, by a model.

**How it showed.** A proxy stopped passing on one connection of 129, and nothing was saved from then on.

**Cause.** Every report took the first idle strand, and behind a proxy that is always the same one. With no reports the lanes were stuck, and the leader had no room.

**Fix.** Reports take the idle strands in turn. A link whose lane stands still is dropped ([more](strands-stay-stuck.md)), which also covers a peer of 0.2.0.
The script's longest gap is 0.3 s.

`pickRoomy` keeps to one strand too, and does not see a proxy that is at the far end. A block that has to be sent again now ends a path's clean record, so the link spreads
out again. It also took a closed strand for a proxy, for the rest of the link's life.

**Tests.** `TestReportsTakeTheIdleStrandsInTurn`, `TestABareBlockThatGoesMissingEndsACleanRecord`, `TestAClosedStrandIsNotTakenForAProxy`.

**Cost.** None measured. The stalled strand itself is not found, and stays until the link ends. Parity and repeats make up for it.
