# A stale read went backward on a profile that could not be written

**Found by** a reading of the manual, and shown by an independent test of the clients, both by models.

**How it showed.** On a read-only profile one command read position 72, and warned. The next read position 70.

**Cause.** A program that cannot store its session cannot leave a mark either, so the next one took the stored position for all that had been shown.

**First fix.** A profile that was read-only at its opening was in doubt, so one linearizable read came before any stale one. That left a disk that is full or failing for one program: the profile then has the same bytes as if that program had never run.

**An attempt that was dropped.** We put every session in doubt at its opening. But with two of four nodes killed, `record get --stale` on a sound profile gave up with "not now". Every command is a new program, so none could read during an outage.
Falling back to the stored session when no majority answers would keep the bug just when nodes lag most. An earlier mark does not help if the disk fails from the program's start.

**Fix.** The next program cannot know, so the first must not show. A read is "not now" unless its position is stored, which still means a rename under a mark that the program has synced once. No sync was added for a read.
Withholding had been rejected because a hung disk would hide receipts. So only reads are withheld. A receipt says `Unstored`, and the reads that serve a write are exempt.

Reading the code for this found four more ways back, which are closed too:

- A mark that could not be made was never tried again, so a power cut could undo the rename unnoticed.
- A program that could not list the folder went by its own position. It now makes a linearizable read first.
- A program could show a position that another had stored but not covered, and then remove its own mark without a sync.
- Any error, such as EIO, made a profile pass for read-only, which would now exempt it.

**A mistake on the way.** The wait for a hung disk did not look at the call's deadline, and spun. `TestCallsWhileTheProfileHangs` caught that.

**Tests.** `TestAReadIsShownOnlyOnceItsPositionIsStored` replaces the expected failure. `TestAProfileThatCannotStoreItsSessionWritesButShowsNoRead` runs commands on real nodes.

**What remains.** A read-only profile must still answer, and can store nothing. So a program that can write to that folder, through another mount or later, has a separate session.
