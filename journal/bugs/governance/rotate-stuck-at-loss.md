# A rotation that was cut short could not finish if its write was in an accepted loss

**Found by** an independent test of the clients, by a model, which killed a rotation and then lost the bundle with its first write.

**How it showed.** `key rotate` exited with 3 for good. The old key stayed live, and the profile could not rotate again.

**Cause.** Each step went on only with a receipt for its write, and a lost write has none. So too for a lost revocation, and for `key add`.

**Fix.** When a step's write meets an accepted loss ([lost-issue-stops-bulk](../trade/lost-issue-stops-bulk.md)), the roster tells whether the key is listed or revoked, and
the change goes on. It ends with `ErrReceiptLost`, and not with success, since programs of 0.2.0 expect a receipt with that.

**Test.** `TestMembersGoOnPastAnAcceptedLoss` cuts a rotation short after each of its three steps.

**Cost.** The command then prints no position. With `--receipt` it finishes the change, and exits with 3.
