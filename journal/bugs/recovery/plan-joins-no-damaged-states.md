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

**Elsewhere.** [Running nodes](nodes-join-no-adjoining-pages.md) and [damaged snapshots](plan-uses-no-part-of-a-snapshot.md) needed fixes of their own.
