# Commands that read a profile's files themselves wait while its disk hangs

**Found by** a reading of the commands, during [the fix for those that govern](dev6-governing-command-ignores-hung-disk.md). **It is open.**

**How it shows.** `verify --as` says nothing until the disk answers, whatever `--timeout` is. Nothing is lost, and no answer is wrong.

**Cause.** `genesisFlag` reads the genesis and the recovery order with plain calls. By the code, `audit`, `blame`, `consistency`, `receipt` and `recover` share that.
Commands that edit the folder, such as `found install`, have no bound either.

**Why it is open.** No fix has been tried. Loading the profile first would notice a disk that already hangs, but would make a verifier read private keys. The SDK's bound should move where the commands can use it.

**Test.** `TestVerifyGivesUpOnAProfileThatHangs`, with the expected failure `profile-files-read-without-bound`.
