# A backup whose packs were all void stopped a plan, with a false reason

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** `recover plan` said that the folder held no pack of this ledger, even beside a sound disk. An operator might have discarded it.

**Cause.** The source was judged empty after its void packs had been left out.

**Fix.** Only a source with no pack or snapshot at all is refused. The account of any other says that a recovery has made it void, and names `--replaces`. The same goes for void snapshots.

**Test.** `TestABackupThatIsAllVoidStopsNoPlan` failed on the old code.

**Cost.** One more listing of such a source.
