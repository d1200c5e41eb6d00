# A recovery from a state lost entries that only a log had

**Found by** an independent drill, by a model. No release had it.

**How it showed.** The one survivor had been killed, and lacked an old pack, so the base started at its state. The new nodes were then given every pack that it had ever made.
They never became whole, so no audit from the genesis could pass again.

**Cause.** Such a base held only the entries after the state, and the older ones were to come from packs. But a node saves its state every 10 s, and packs its log on another schedule.
After a crash the entries between the last pack and the state were in the log alone, and no command could hand them on. The hole also cut the older packs off from the tree.

**Fix.** The base carries what the disk has from the start of its last full pack up to the state. Each stretch comes with a consistency proof, which signers and installers check,
and `recover install` fills it in as a node does with a peer's. So the members' buckets now suffice, and nobody has to copy the small packs that no bucket holds.

**Tests.** `TestABaseThatStartsAtAStateKeepsWhatOnlyTheLogHad`, `FuzzEarlierHistory`. The earlier test stopped its survivor cleanly, which packs the log.
