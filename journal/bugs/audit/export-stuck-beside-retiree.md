# No export could be made beside a retiree whose ledger ends inside an accepted loss

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `export` exited 3 for as long as the retiree ran.

**Cause.** `Lost` took out of the gap what any node held, though a client asks no retired node.

**Fix.** `stillLost` counts only nodes that have not retired, and whose ledger reaches past the range.

**Test.** `TestOnlyANodeThatAnExportCanUseNarrowsALoss`, and the find's script.

**Cost.** What only a retiree holds enters an export after the voters have fetched it.
