# A base took its earlier history from one source only

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A base had to start at a state. Two pooled disks each had another bad bundle, and the new nodes lost one of them. One wrong bit in a pooled earlier base cost all the history that it carried, even beside a sound copy. The plan listed no loss.

**Cause.** The history came from the disk that had given the tree's edge, or from the base that had given the state. What that source lacked counted as absent.

**Fix.** The base carries the newest history of every pooled disk, and all that any pooled base carries (`pool/earlier.go`). Entries come from any disk, base or export, and hashes from any disk or base, also one of another age.
Each stretch is checked against the state's root. Copies that are damaged in different places are joined by their root entries. If a source has a bundle that nothing proves, the plan says so among that source's troubles.

**Not carried,** as before: older packs, and those of buckets. The new nodes take them as they are.

**Test.** `TestABaseCarriesTheEarlierHistoryOfEverySource` pools six pairs, in both orders. Its pairs of disks failed on the old code. The find's script showed the case of bases on real nodes.

**Cost.** A plan hashes that history once more, or several times if it comes from a base. A stale disk can add two segments to the base.
