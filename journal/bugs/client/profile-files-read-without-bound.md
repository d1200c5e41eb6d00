# Commands that read a profile's files themselves waited while its disk hung

**Found by** a reading of the commands by a model, during [the fix for those that govern](dev6-governing-command-ignores-hung-disk.md).

**How it showed.** `verify --as` said nothing until the disk answered, whatever `--timeout` was.

**Cause.** Only the SDK bounded its use of a profile. The commands read the genesis and the recovery order with plain calls.

**Fix.** Those uses go through `door.Limit`, and end with status 3 after `--timeout`, and at least 10 s. Files that the user names may be pipes, and have no limit.

**Where else.** I went through each use of `--as` in the commands. `found install`, `gateway token`, the gateway's start and `recover install` have the limit too.
The review in `recover sign` reads the profile amid hours of other work, so it lists the folder each second, and gives up if that hangs. The signing itself may take two minutes, since it also waits for an HSM.

**Tests.** `TestVerifyGivesUpOnAProfileThatHangs` had the expected failure. `TestALongTaskGoesOnOnlyWhileItsDiskAnswers` has the review's watch.

**Cost.** A profile whose disk takes over 10 s needs a longer `--timeout`.
