# A label that was copied in with the packs stopped the next start

**Found by** an independent test of the storage, by a model.

**How it showed.** `rsync -a backup/archive/ data/ledger/archive/` ran on three running nodes whose archives had volumes of their own. Nothing seemed wrong. After a kill of all
three, each waited for its volume as "an old copy", and writes stopped until every operator had vouched.

**Cause.** The copy brought the backup's `ledger-id` along. A node wrote its own label back only at a clean stop.

**Fix.** A running node writes the archive's label back within 200 ms. It does so for no other part: every file of the archive is checked against the tree, but a foreign log under a mended label would pass for the node's own.

**Test.** `TestALabelThatIsCopiedInWithPacksIsReplaced`, which failed before.

**What stays.** The same copy into a stopped node makes it wait, and say why. The manual now says to leave the label out.
