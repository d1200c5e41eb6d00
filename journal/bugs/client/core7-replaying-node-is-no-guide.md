# A node that replayed its ledger after damage carried no detours

**Found by** an independent test of the core, by a model.

**How it showed.** A node with 900,000 bills and a damaged state was started. A client that reached only that node waited 7 s, for the whole replay.

**Cause.** A node listened while it mended its stores from peers, and while it waited for a volume, but not during the replay that follows or replaces those. A guide needs none of the stores.

**Fix.** If the state is empty, or the stores have been reopened, a replay that lasts over 250 ms has the node stand by at its port. It then carries detours, and tells clients why it does not serve.

**Where else.** The replay after a plain start covers only what the state had not yet stored, and keeps its port closed, since a node counts as up once that opens.

**Test.** `TestANodeThatRebuildsItsStateCarriesDetours`, which fails on the old code.

**Cost.** The detours end with the replay, and their clients dial again.
