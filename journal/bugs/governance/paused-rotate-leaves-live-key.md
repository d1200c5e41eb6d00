# A paused `key rotate` left a live key behind, or put a revoked one back

**Found by** an independent test of the clients, by a model.

**How it showed.** The command was paused, run again, and let go on. In 10 of 121 early pauses both runs added a key, and no later rotation revoked the first. In 11 of 12 later
pauses the profile went back to a revoked key.

**Cause.** A change of a profile took no lock, and decided by what it had read at its start. `key add`, `key adopt`, `member create` and `found install --seed` did the same.

**Fix.** Each locks the folder (client/profile_lock.go), and only then reads it. The system frees the lock of a killed program. `Profile.Save` refuses to go back to older keys.
A rotation and an installation no longer store the governance key, which its owner may have moved away meanwhile.

**Test.** `TestChangesOfKeyBesideOtherRuns`. The find's script wants a second rotation to succeed while the first is paused, so it was replaced by one that also takes "not now" there.
That showed the bug in 4 of 67 and 5 of 6 pauses before the fix, and in 0 of 90 and 0 of 6 after it. Racing pairs of `rotate`, `add` and `adopt`, with 130 runs killed beside 1,260 writes, left no
stray key. A first such run, with 137 kills, reported 40 failures: its check had every member write one record, and only the first member passed. With a record each, all did.

**Cost.** Beside a paused run, another waits 1 s and exits 3. `key revoke` takes no lock. On Windows a profile gains the file `profile.lock`; that code is compiled, but has not been run.
