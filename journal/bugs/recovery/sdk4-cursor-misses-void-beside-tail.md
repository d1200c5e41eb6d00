# A feed kept a void event when the base ended with a deposed leader's entries

**Found by** an independent test of the SDK, by a model.

**How it showed.** The members recovered from the disk of a leader that had been cut off. Its uncommitted tail was longer than what the others had committed in its place.
A feed kept a void bill and skipped saved ones, and `recover sign` had no objection.

**Cause.** Cursors and sessions were compared with the base's size, in four places. Only the base's certified part is known to be what readers saw.

**Fix.** One function, `installed.Era.Judge`, now serves all four. A place stands if it is within the certified part, or under a checkpoint that the profile has verified and the order lists.
Any other place in the tail is in doubt. The cursor is then refused, with the way on from the last position that surely stands, and `recover sign` objects.
If the profile's checkpoint is below the certified size, the client fetches a proof before the feed goes on, which shows a reader on the other side of a fork.

**What I rejected.** To call the whole tail doubtful would tell back offices to undo events after a recovery that lost nothing, whenever the survivor had not stored its last certificate.
A root inside the cursor would make gateways of 0.4.0 refuse it during an upgrade, and `feed done` has no root to add. So the profile keeps its largest checkpoint in a file.

**A wrong first try.** That file was first replaced by a rename, a moment after the client's last call. A `cp -a` of the profile in another test then failed once, most likely on the temporary name. The file is now written in place.

**What stays.** A reader that went past the base has no root for the tail. It is told that the tail may be void, undoes it, and gets the saved events of it again. From a bucket that was about 900 entries.
If the discarded side of a fork reached past the certified size, the reader is refused, but nothing tells it that the fork began earlier.

**Tests.** `TestACursorGoesOnOnlyIfItsEntriesAreKept`, which fails on 0.4.0; `TestAProfileKeepsTheRootThatShowsItsSessionToBeKept`; `TestJudge`.

**Cost.** A client writes one small file, with no sync, up to four times a second and when it closes.
