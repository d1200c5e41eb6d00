# The store of a trial won over the newer one of 0.1.0

**Found by.** A reading of the code, by a model. A test then showed it.

**How it showed.** After a return to 0.1.0 a folder has both stores. The next upgrade removed the newer one, and had to replay all entries since the trial, which a node with a hole there cannot.

**Cause.** `state.migrate` took both stores for a migration that was cut short at its end.

**Fix.** It compares their sizes. The trial's store is set aside, and removed only once the other is migrated and its digest checked. If that one is damaged, the trial's comes back.

**Tests.** `TestTheStoreOfATrialGivesWayToTheOldReleasesNewerOne`, with a crash at every step, and `TestTheStoreOfATrialStaysIfTheNewerOneIsDamaged`.

**Cost.** Room for three stores during such a migration.
