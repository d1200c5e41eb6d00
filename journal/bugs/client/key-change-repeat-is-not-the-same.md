# The repeat of a change of key was another write

**Found by** an independent test of the clients, by a model.

**How it showed.** A rotation that could not store its receipt printed a repeat that rotated once more. A rerun of a finished `key add` exited 1.

**Cause.** Nothing in the command said which change it was, once the files of an unfinished one were gone.

**Fix.** The printed repeat names the key with `--replace`, and the SDK has `ReplaceWriterKey`. A profile keeps its old keys, so a repeat finds the one that was added, and sends the same write. `key add` does so with the folder's key. Both first check that the ledger has that write, so neither adds a stray key. [That took too much for a repeat.](../governance/key-change-taken-for-a-repeat.md)

**Test.** `TestTheRepeatOfAChangeOfKeyIsTheSameWrite`.

**Cost.** One more flag. A bare `key rotate` after a finished one is still a new rotation, as it must be. `key add` into another's profile exits 2, not 1.
