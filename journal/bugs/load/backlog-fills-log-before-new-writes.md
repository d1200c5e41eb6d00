# A backlog that filled the leader's log kept new writes out

**Found by** restoring a check that had been eased. `TestOutboxesBesideAFullLog` had 15 seeds and no timed drain. With 150 seeds and the drain, three had new writes of 2.1 to 3.0 s.
The review of 0.4.0 had blamed only the limit on the drain's length.

**Cause.** Admission puts new writes ahead of a backlog, but the limit on uncommitted bytes comes after it, and treated both alike. At seed 15 a new write was told "busy" four times, a round trip each, while old batches took each bit of room as it came free.

**Fix.** A backlog may fill only three quarters of that room (`TakesOld`).

**Test.** The same test, with 150 seeds. Of 450 seeds, five had a late new write before the fix, and none has after it. This was shown only in the simulator, with a log of 2,000 bytes. No run on real nodes has filled the 16 MiB with a backlog.

**Cost.** At most 12 MiB of a backlog await their commit, where 16 did. So a backlog of large records over a long, wide path drains more slowly.
Beside the simulator's tiny log the mean drain rose from 2.8 to 3.5 s, and the slowest from 10.3 to 13.7 s. 21 drains of 150 miss their limit, where 3 of 144 did.

**Left.** A drain that waits for the log's room takes longer than the processors need. That is the known issue `peak-backlog`, and the test expects it of up to a tenth of its seeds. A drain of over 20 s fails it.
