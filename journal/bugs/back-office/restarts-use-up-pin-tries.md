# A supervised gateway tried a wrong PIN every 2 s

**Found by.** A model that restarted a gateway as the shipped unit does, with its key in SoftHSM.

**How it showed.** 15 wrong logins in 30 s. A real token would have locked.

**Cause.** Only the process remembers a wrong PIN, and the gateway exited when its key could not sign at the start.

**Fix.** The gateway stays, without listening, and starts once the PIN's file is corrected. A `RestartPreventExitStatus` would have served only systemd,
and a record of wrong PINs on disk would be a file of near misses at the right one. A supervisor that kills it for not answering still costs a try each time.

**Test.** `TestAGatewayWithAWrongPINWaitsForTheRightOne`, and the find's script.

**Cost.** A gateway that is started by hand with a wrong PIN in its environment must be interrupted.
