# A failed write of the log named a descriptor

**Found by** an independent test of disks, by a model. The node stopped with an error about `/proc/self/fd/N`, which does not say which volume failed.

**Cause.** The file for direct writes is opened through its descriptor's link, and took that as its name.

**Fix.** It is named after the link's target. That covers the platform counter too.

**Test.** `TestAFailedDirectWriteNamesTheFile`, which failed before. It costs nothing.
