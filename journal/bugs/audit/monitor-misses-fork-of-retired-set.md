# A running monitor missed the fork in which a retired set signs on

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** Nodes showed valid certificates of a set that had been replaced. The monitor called them "not checked", and ended with
"No fork was seen".

**Cause.** It kept each node's client from round to round. That client had learnt the lineage, and discarded the certificate as a bad
answer. `anchor`, `export` and `consistency` used the profile's client, which has a session too.

**Fix.** The monitor keeps no client: each round judges each node from the genesis. When one of the other commands gets no good answer,
`SeekFork` makes such a round against its anchor or export.

**Test.** `TestEveryCommandProvesThatARetiredSetSignsOn`, and the find's script.

**Cost.** One TLS handshake for each node in each round. A failed `anchor`, `export` or `consistency` takes up to 3 s longer.

**Options and wrong turns.** Replacing a client only after it had trouble would still discard the first sighting, which a node need not show
twice.
