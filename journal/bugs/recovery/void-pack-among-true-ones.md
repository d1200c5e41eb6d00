# A void pack passed for true if it lay alone between true ones

**Found by** the drill of two recoveries in a row, which failed in about one run of 15.

**How it showed.** A bucket's packs seemed to go on without a break to position 13,824, but the plan could not get past 5,112, and rightly objected.
By reading, an audit of such a bucket would have called a sound pack damaged, where one is only missing.

**Cause.** To save reads, `StandingPacks` judged only the last packs and those that overlap. A node uploads its newest pack first. So the old node can leave a void pack behind a gap,
and the new one can upload later packs before its own for those positions. The void pack is then neither last nor overlapping. We infer this from the failed run's figures, since its bucket was not kept.

**Wrong guesses.** We first blamed the drill: a void pack that can be told only beside the true one, or a killed node's late upload. We changed the drill for both, and it still failed.
The clue was that the failed run had removed no pack at all.

**Fix.** The optimization is gone: on a recovered ledger every pack is judged. The drill again removes only the new nodes' packs, and now knows those by itself, so every void pack stays for the plan to meet.

**Test.** `TestAVoidPackPastAGapIsPassedOver`, whose second half fails on the old code.

**Cost.** Up to three small reads for each pack, 16 at a time, when an audit or a plan opens the packs of a recovered ledger.
