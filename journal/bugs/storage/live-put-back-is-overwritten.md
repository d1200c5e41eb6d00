# An archive file that was put back under a busy node was written over

**Found by** an independent test of the ledger's files on real processes, by a model.

**How it showed.** Three nodes, with 30 MB in the newest archive file. It was moved away while they ran, they were restarted, and it was put
back while clients wrote 10 MB/s. Each node wrote over up to 10 MB of it, and `status` named about 2,000 saved entries as lost: in 5 of 5 runs
by `cp`, and in 1 of 4 by `mv`.

**Cause.** The node had stored the file's newer part again from memory. That part lay before the base, so it got no remnant. When the file came
back, those bundles counted as held until the next inspection, and only the records of holes were safe from a write.

**Fix.** In a file with a hole, no write goes over a sound record of any archived bundle (`findStrays`). What memory stores again in the
stand-in of a missed file goes into remnants too (`completeRemnants`).

**Tests.** `TestAFileThatIsPutBackUnderLoadIsNotWrittenOver` and `TestWhatMemoryPutsIntoAStandInIsKeptBesideIt`.

**Cost.** Up to 32 MB more of remnants, once, after the newest file has gone missing.

**Attempts.** The first fix was the change to `findStrays` alone. The find's script passed 3 of 3 by `cp`, yet eight of the nine files had been
written over. The entries had survived through peers, and through the remnants that the script's restart now makes. A seeded search with
random steps around the return lost entries in 3 of 300 cases, all by a copy over a whole stand-in that was shorter than the old file.
With the remnants of the second fix it lost none. By `mv` the script then passed 3 of 3, with no page written over.

By `cp` it passed 2 of 2, though four of the six files were written over. The control passed.

**Still open.** A copy and a running node are two writers of one file. The node finds the end of the half-made copy, and writes over what
the copy has put there meanwhile. A second look at the file's size would only narrow that race. If every node spoils the same bundle, it is
lost until the copy is made again with the node stopped (`write-during-copy-of-archive-file`, in `TestAWriteInTheMiddleOfACopyCostsNoEntry`).
A cure needs a stand-in with a name of its own, which changes the format.

What stayed open here was closed by [packs](../../decisions/packs.md).
