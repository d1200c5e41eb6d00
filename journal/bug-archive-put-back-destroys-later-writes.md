# The manual invited an operator to overwrite an archive file

**Found by** an independent test of [the fix for files that are put back](bug-archive-put-back-stays-lost.md), by a model.

**How it showed.** The archive files were moved away on every running node. Each stored them again from memory, and wrote on. Moving the old files back over those destroyed the later entries on every node, with their receipts.

**Cause.** With that fix we had written that a file can be put back "at any time". Remnants are kept only beside a hole.

**What was done.** The sentence is corrected; no release had it. **The loss itself is not prevented.** A file with no hole is the node's one copy, and overwriting it on every node is a [loss on a majority's disks](bug-r19.md). To survive that, a node would have to keep two copies of every file for ever.

**Test.** None of its own. An export brings such a range back: `TestARangeThatEveryNodeHasLostComesBackFromAnExport`.
