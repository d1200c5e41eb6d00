# A stale read went backward on a profile that could not be written (open if the fault passes)

**Found by** a reading of the manual, and shown by an independent test of the clients, both by models.

**How it showed.** On a read-only profile one command read position 72, and warned. The next read position 70.

**Cause.** A program that cannot store its session cannot leave a mark either, so the next one took the stored position for all that had been shown.

**Fix.** A profile that is read-only at its opening is in doubt, so one linearizable read comes before any stale one.

**Test.** `TestASessionThatNoProgramCanStoreIsInDoubt` failed on the old code.

**Cost.** On a read-only profile, a program's first stale read needs a majority.

**What stays open** (`unstored-session-goes-back`). If the disk was full or failing for one program, the profile has the same bytes as if that program had never run. A linearizable read at every start would cure that, but stale reads would then be of no use without a majority. So would withholding each answer that cannot be stored, but a hung disk would then hide the receipts of saved writes, which an earlier fix has ended. The first program does report its failure.

**An attempt that was dropped.** No program can be sure that the stored session is current, so we put every session in doubt at its opening. The expected failure then no longer showed.
But with two of four nodes killed, `record get --stale` on a sound profile gave up with "not now", where it otherwise answers. Every command is a new program, so none could read during an outage.
Falling back to the stored session when no majority answers would keep the bug just when nodes lag most. An earlier mark does not help if the disk fails from the program's start. Withholding answers was not built.
