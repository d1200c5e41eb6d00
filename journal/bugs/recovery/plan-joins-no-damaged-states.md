# A recovery could not make one sound state out of several damaged ones

**Found by** a model's review of what the fixes to plans had left.

**How it showed.** A range of the history was lost, and two disks had the state after it, each with one bad page. The base had 31 of 283 entries, and signers had to give both disks up.

**Cause.** The plan tried each state by itself.

**Fix.** At a bad page the plan goes on with another state, from the last row that came (`state/mended.go`). It opens the others only then, and first replays each older one to the same size,
with entries from any source (`pool/rows.go`). The root entry's digest checks the result, as it does a whole state.

**A first attempt failed.** It did just what running nodes do, and the test's bad pages were neighbours. The key after the last row of a page still belongs to that page, so one copy could not begin there,
and the other could not go on. The plan now steps to the next block when all copies fail at one key. If that has skipped a row, the digest refuses the state.

**Tests.** `TestStatesThatAreDamagedInDifferentRowsPastALoss` was the expected failure, and now also damages one page in both. It and `TestDamagedStatesOfDifferentSizesAreJoined` failed on the old code.

**Cost.** After damage in the newest state, the plan downloads every pooled snapshot that is no newer, and needs room for them in `--out`. As in a node, an older state helps only if its replay meets none of its own bad rows.

**What stays.** Each has an expected failure, and no fix has been tried.

- Running nodes stop at neighbouring pages as my first attempt did (`nodes-join-no-adjoining-pages`). A source would have to tell where its next block begins, which changes the protocol.
- A bucket's snapshot is used whole or not at all (`plan-uses-no-part-of-a-snapshot`), since only a complete import gives a store to read from.
