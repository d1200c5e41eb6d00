# A plan could not join states that were damaged in different tables, or in an index

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A bundle was lost, and two states each had one wrong bit. Every row still existed, and the base lacked 2,950 of 3,000 saved writes. The signers were told.

**Cause.** There were two. Copies were joined by ranges of keys, and a bad page failed its whole range, though the other tables' rows there were sound. And a table with a bad index kept its whole store from opening.

**Fix.** Where all copies fail, they are now joined row by row, from each block that can be read. A version that no bad page can hide goes before any other, and so does such a deletion.
The digest of a certified root entry still decides whether the result is used. A store that is opened for salvage rebuilds a bad index from the table's pages, and does without its filter.

**Looked at too.** Nodes open a state that they have set aside in the same way, so they gain the second part. They gained the first [later](nodes-join-no-adjoining-pages.md).

**Tests.** `TestStatesThatAreDamagedInDifferentTablesAreJoined` failed on the old code in each of its cases. `TestCopiesThatAreBadAtTheSameKeysAreJoinedRowByRow` has changed, deleted and replayed rows.

**Cost.** Salvage reads a table with a bad index once more. Rows that no copy has now show as a wrong digest, and not as a bad page.

**What it left.** It could not choose among [versions that all lie under newer bad pages](plan-joins-old-row-under-bad-pages.md).
