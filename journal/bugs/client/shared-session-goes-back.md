# A session that two programs shared went backward

**Found by.** An independent test of the clients, by a model.

**How it showed.** With no fault, 7% of a program's concurrent stale reads were from before a write that another program on the profile had
reported.

**Cause.** A read took "my own name is still in the folder" to mean that nobody had shown more. One goroutine made that name again while
another looked.

**Fix.** The shortcut is gone. Every read waits for a listing of the folder that began after it did. Reads that come together share one.

**Test.** `TestEveryReadOfAProgramSeesWhatAnotherHasShown`, and the find's script.

**Cost.** A listing and a hand-over between goroutines for each read and each new size, in place of one `lstat` or `rename`. Ephemeral
clients pay nothing.

**Options and wrong turns.** The shortcut was an optimization in the first fix, [session-not-in-profile](session-not-in-profile.md), whose test made one read
at a time.
