# A steady upload through a local proxy is called silent

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** A node reached its bucket through a proxy on its own machine, on a line of 100 KB a second. Its upload failed with "it did not answer in time". At 250 KB a second it succeeded.

**Cause.** By the code, buffers take most of a part of 5 MiB at once. [The transport](field4-narrow-line-uploads-nothing.md) then sees no byte move for 30 s while the line drains them.

**Fix.** The silence begins only when the slowest line that is allowed, of 32 KiB a second, would have carried the bytes that were handed over.

**Cost.** A part that is swallowed whole fails after 3 to 6 minutes, and not 30 s. If the bucket fails its probes too, the keeper ends the upload at once, as before.

**Test.** `TestAnUploadIsNotSilentWhileBuffersDrain` fails without the allowance.
