# A node that had lost several index files did not rebuild them

**Found by** an independent test of disk faults, by a model.

**How it showed.** Without its 8 `.index` files, a node of 2 million entries spent a core for minutes, gave no old receipt, and rebuilt none.

**Cause.** Without an index, a record is found by a pass over its whole file. Only one pass was kept. Readers in different files took turns, so each bundle cost a file.

**Fix.** The last 32 passes are kept (`ledger/rebuild.go`).

**Test.** `TestReadersOfFilesWithNoIndexDoNotUndoEachOthersWork` fails without the fix.

**Cost.** About half a megabyte for each pass that is kept.

**What is left.** A walk over files with no index heeds no context. So a node that has lost the indexes of a very large archive can take as long to stop as to read them once.
