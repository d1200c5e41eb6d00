# A steady upload through a local proxy is called silent

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A node reached its bucket through a proxy on its own machine, on a line of 100 KB a second. Its upload failed with "it did not answer in time". At 250 KB a second it succeeded.

**Cause.** By the code, buffers take most of a part of 5 MiB at once. [The transport](field4-narrow-line-uploads-nothing.md) then sees no byte move for 30 s while the line drains them.

**Why it is open.** The wait for a part's answer must allow for the bytes that may still be in buffers. That has not been tried. The pack stays on the disk meanwhile.

**Test.** `scripts/known-issues sto5-slow-upload-called-silent` is expected to fail.
