# A base that was put back while the node ran was displaced by an empty one

**Found by** an independent test of [the fix for a log that is put back](log-put-back-stays-halted.md), on real processes, by a model.

**How it showed.** On three nodes with 2.5 million entries, `*.base` was renamed, the nodes were started, and the files were renamed back. After a restart all were `old-disk` at size 1, and nothing could be read or written.
The true bases lay in `*.base.replaced`. 2 runs of 2. A small ledger survived, by filling the gap from its own archive.

**Cause.** A start with no base makes empty files for it. When the true ones took their names, `Close` took its own for lost, moved the true ones aside, and wrote a base of size 0.

**Fix.** A ledger that was found damaged puts no file back.

**Test.** `TestFilesThatAreMissingAtOneStartCanBePutBack` now puts the files back while the ledger is open.

**Cost.** None.
