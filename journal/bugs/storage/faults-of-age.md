# Three faults that came with a ledger's age

**Found by** a study of a ledger of 300 million entries, by a model. [What grows with age](../../decisions/growth.md) has the options and the figures.

| how it showed | cause | fix | test |
|---|---|---|---|
| A joiner held 1,980 descriptors, and could not start under a limit of 1,500. | Every table was open twice, for good, and each range of a snapshot makes tables of its own. | At most 1,024 tables are open, or an eighth of the process's limit. | `TestAStoreKeepsFewOfItsTablesOpen` |
| A node that restarted every few days would never scrub its oldest rows. | Each pass began at the newest run, and took 12 days in year ten. | A pass begins at a random table, and its pace grows so that it takes at most three days. | `TestAScrubThatNeverFinishesStillReachesEveryTable` |
| An idle node with a hole of billions of entries, which nobody could fill, used a whole core. | Every 2 s it listed the hole's chunks, and asked of each what its disk and each source had. | Chunks are numbered and not listed, and a pass steps over a source's whole hole. | `TestAPassOverAHoleThatNobodyCanFillIsShort` |
