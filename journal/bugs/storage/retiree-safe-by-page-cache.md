# A retired node was called safe on the word of the voters' page caches

**Found by** an independent test of leads from reading the code, by a model. One entry was damaged on the voters' devices while their files were cached. The retired node was called
safe and destroyed, and after a reboot the entry was lost.

The cause, the fix, the tests and the cost are those of [scrub-reads-the-cache](scrub-reads-the-cache.md). A voter that still runs 0.2.0 reads its cache as before.
