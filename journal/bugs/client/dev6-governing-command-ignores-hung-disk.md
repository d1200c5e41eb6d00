# Commands that govern waited without a bound for a profile's hung disk

**Found by** an independent test of slow devices, by a model.

**How it showed.** On a share that already hung, `member key rotate --timeout 3s` said nothing for 25 s. `record put` ended as "not now". Nothing was lost.

**Cause.** [An earlier fix](hung-profile-hides-new-nodes.md) bounded `Open`, and left `LoadProfile` to wait like any read of a file.
But these commands load the profile themselves before `Open`, to see whether it has a governance key.

**Fix.** The first step of `Open` is now `client.LoadProfileWith`, and the commands load through it. They end with status 3 after `--timeout`, and at least 10 s.
A bound alone would have given two wrong answers. Any error of that load counted as a wrong call, and `member key list` took any as a key that is kept offline. Both now pass "not now" on.
A fixed bound inside `LoadProfile` was rejected, since no `--timeout` could then have helped a slow disk.

**Where else.** `draft sign`, `node sign`, `found sign` and the review of a recovery plan loaded the profile likewise, and have the same bound now.
Commands that read or edit a profile's other files themselves [got their bound later](profile-files-read-without-bound.md).

**Test.** `TestCommandsGiveUpOnAProfileThatHangs` puts a pipe in place of the settings. On the old code four of its five commands hung until the pipe was freed.
The tester's script, with real nodes and a FUSE share, holds now, and so does its control.

**Cost.** Signing from a disk that takes over 10 s to give a profile needs a longer `--timeout`.
