# A liar that had itself elected many thousand times halted an even set

**Found by** a reading of [the bound on tails](core6-liar-long-tail-halts.md), by a model, and shown in the simulator with small bounds.

**How it showed.** The liar won term after term, let nothing commit, and gave one voter a rival root entry of a late term. Once the liar was gone, its heir needed that voter, and nothing committed again.

**Cause.** A full tail still takes the unit that begins a term, since an honest heir needs one. Each adds 1 to 3 KiB. The needed voter must hold the whole tail aside, and gave up at 64 MiB.

**Fix.** Such a unit takes no room aside either, if a majority's votes for it verify and sign its position. So every tail that one voter can take, another can hold aside.
A vote signs the position and a voter gives one vote in a term, so no node can repeat or invent these units to fill a voter's memory.

**Rejected.** A cap on elections in a tail: the liar would fill it, and its heir needs one more. Swapping a tail from the disk needs a second log, with its own crash recovery.

**Cost.** A voter checks the votes of each election that it puts aside once more. Its memory grows by a few KiB for each election that the liar wins, until the liar is shunned.
The swap then applies all of those elections in one step, so the first write after many thousands of them can take longer than 2 s.

**Tests.** `TestWritesGoOnAfterALiarsManyElections` failed on the old code. `TestOnlyElectionsThatWereWonTakeNoRoomAside` checks that forged and repeated elections get no exemption. Neither runs on real processes.
