# A comparison of logs missed a signature that was still on its way

**Found by.** The simulator: seeds 40217890, 40245027 and 40246682 of `TestUnprovenDisks` broke `no-amnesia`.

**How it showed.** A leader sent an entry with its signature, and came back with a peer's disk. The others answered its comparison before the entry reached them. One then signed it, which
made a certificate for an entry that the confirmed node had signed and lacked. It was never seen on real processes.

**Cause.** An answer showed a voter's log at one moment, and nothing kept that voter from signing more in the same term.

**Fix.** The node asks twice (`consensus/compare.go`). The first answers give a term past all in which it can have signed. It moves every voter into that with a message
that 0.2.0 knows too, and only answers from there count. It does so only with no leader, and after the usual 600 ms.

**Tests.** `TestAnUnprovenDiskIsNotConfirmedWhileItsSignatureIsOnItsWay` tells the story. The three seeds pass, though any change of protocol gives them other paths.

**Cost.** A disk in doubt is confirmed up to 600 ms and a round of pings later, and costs a term.

**A wrong guess.** It had been put down to the simulator, since 0.1.0 cannot link to later releases. But a disk that a later release stamped can now be in doubt too, so the system was changed and the simulator was not.
