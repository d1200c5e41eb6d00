# The race tests of `store` took 225 s, and once 691 s

**Found by** two earlier runs, of which only the times are recorded.

**How it showed.** On 8 crowded cores they took 303 s, with 207 s of user time and 147 s in the kernel. Nothing in them waits.

**Cause.** Two tests do most of the work, each on one goroutine, so more cores do not help. `TestPowerMayFailAtEveryDiskOperation` copies the whole file system for each of
1,203 crashes, and allocates 10 GB. It takes 11 s of CPU without the detector. For each allocation of 64 KiB or more the detector maps its shadow memory anew, and
must then fault it in page by page. What a fault costs depends on the machine, and on the other threads that map memory meanwhile.

| under `-race` | user | kernel | page faults |
|---|---|---|---|
| that test | 69 s | 33 s | 9.9 million |
| with `GORACE=clear_shadow_mmap_threshold=1073741824` | 69 s | 6 s | 0.6 million |
| the package | 207 s | 147 s | not counted |
| with that setting | 178 s | 22 s | 1.7 million |

The cores were shared with other work, so the times on the clock say little: 203, 145, 303 and 407 s, the last at a load of over 100. The 691 s was not repeated. That it came from
these faults and a crowded machine is an inference.

**Fix.** `.ci/run` runs this package with that setting, beside the others. No test has changed.

**Test.** None, since it would be one of speed.

**Cost.** None. The slowest test still needs about 70 s of one core.
