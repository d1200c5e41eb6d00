# The counter went on in a file that had lost its name

**Found by.** A reading of the code, by a model. A test then showed it.

**How it showed.** If the counter's file was removed while the node ran, the next start trusted no disk. If an old copy replaced it, the next start trusted an old disk.

**Cause.** The node wrote to its open descriptor, and never looked at the name.

**Fix.** It checks the name after each write, five times a second, and when it stops. It writes the counter under that name again, by way of a synced draft. What that replaces cannot be newer, since the node holds the counter's lock.
If the whole folder is another, it writes there too and then stops, so that both have the last value.

**Test.** `TestACounterWhoseFileIsRemovedOrReplacedIsWrittenAgain`.

**Cost.** Two `statx` calls for each advance, which were not measured.
