# Nodes could not mend their states from copies whose bad pages adjoined

**Found by** a model, in a failed attempt at [the same join in plans](plan-joins-no-damaged-states.md).

**How it showed.** Past a lost range, two nodes each had one bad page, and the pages were neighbours. Every row existed, and neither node ever opened again.

**Cause.** Nodes and plans each had a join of their own, and that of the nodes knew only ranges of keys. Neither copy could give the key at which the other had failed.

**Fix.** There is now one join, `Import.ReceiveJoined`, over anything that is a `state.Copy`: a disk, a peer or a bucket's snapshot. Where all copies fail at one key, it asks each for what is left there, and for the key at which it can begin again.
A peer answers that by a new request. A node of 0.4.0 refuses it as unknown, and still gives its ranges. No source is trusted, since the root entry's digest decides.

**A wrong guess.** I skipped any range that can hold only index rows. Its export still says where the ledger switched to version 4, so the digest failed. `TestASourceCannotLieAboutTheSwitch` caught that.

**Tests.** `TestStatesDamagedInAdjoiningPages` was the expected failure. `FuzzRemains` covers the new reply.

**Cost.** A node asks for remains only in its last pass before it would give the snapshot up, after 5 s or more. A join that lacks a row costs the whole download, so a sound source first gets time to come up.
