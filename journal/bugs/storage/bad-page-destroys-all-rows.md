# One bad page on each node made all nodes delete their rows

**Found by** a model that tried the leads left by earlier testers.

**How it showed.** After an accepted loss, one bit flipped in each node's state, each in another page. Every node logged that its state
was "set aside", and removed it. No copy of any row was left.

**Cause.** `datadir.Open` removed a damaged state before anything had replaced it. Nobody can know that the ledger can be replayed
until it has been, since holes show only when they are read.

**Fix.**
- A state is never removed to make room. It moves to `aside/N`, whether it is damaged, past the ledger's commit, or replaced by a snapshot.
  It goes once the node has passed a read barrier and saved its new state. [The list of such places](../../checks/where-a-state-is-let-go.md) has the rest.
- A mending node opens the old state read-only, and serves its rows (`state/salvage.go`), to itself too.
- Nodes stop at different sizes, so each replays its own log over the old state, in memory, and serves any root entry that it reaches.
- A stream of rows ends at a damaged page, and the fetch goes on from the last key at another source (`join/stitch.go`). The digest checks the whole.
- A pin in which damage was met is no longer dropped. Its other pages may be the only sound ones.

**Tests.** `TestStatesDamagedInDifferentPagesMendEachOther` (real processes, with a kill in the middle) fails on 0.2.0.
`TestTwoDamagedStatesOfDifferentSizesMakeASoundOne`, `TestStatesDamagedInTheSameRowsAreKept` and
`TestADamagedStateOutlastsEveryPowerCutUntilItIsDropped` cover the parts.

**Cost.** A rebuild needs room for two states, and a disk that keeps damaging rebuilds gathers one more for each. 0.2.0 ignores `aside/`.
A joiner of 0.2.0 whose only source has a damaged pin now keeps trying that pin, until another source has the same one or the damaged node rebuilds.

**What is left.** The nodes keep their states but do not come back if no position has a readable copy of every row. That is so if the same rows are damaged
everywhere; if a node's replay needs its own bad page to reach the others; or if too many states have lost a manifest or a table's summary. That is [an open bug](same-rows-damaged-past-a-loss.md).

**Not built.** Letting a damaged node run on until it needs the bad page would give all nodes one snapshot point. But merges meet the damage too, and
a node would vote on a store that is known to be bad.
