# A stale read went backward on a profile that could not be written (open if the fault passes)

**Found by** a reading of the manual, and shown by an independent test of the clients, both by models.

**How it showed.** On a read-only profile one command read position 72, and warned. The next read position 70.

**Cause.** A program that cannot store its session cannot leave a mark either, so the next one took the stored position for all that had been shown.

**Fix.** A profile that is read-only at its opening is in doubt, so one linearizable read comes before any stale one.

**Test.** `TestASessionThatNoProgramCanStoreIsInDoubt` failed on the old code.

**Cost.** On a read-only profile, a program's first stale read needs a majority.

**What stays open** (`unstored-session-goes-back`). If the disk was full or failing for one program, the profile has the same bytes as if that program had never run. A linearizable read at every start would cure that, but stale reads would then be of no use without a majority. So would withholding each answer that cannot be stored, but a hung disk would then hide the receipts of saved writes, which an earlier fix has ended. Neither was built. The first program does report its failure.
