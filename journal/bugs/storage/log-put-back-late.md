# A log that was put back after the node had caught up made it panic at every start

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node's log was moved away. The node warned, caught up, and was stopped. With the file put back, every start panicked in `compose`.

**Cause.** After dropping a damaged log, the ledger numbered its frames on from the last that the base knew of. The lost file held frames with those same numbers, and they passed for the present ones, though they ended before the base. They also brought back an old term and stamp.

**Fix.** The numbers now jump by 2^32 at such a drop, so a file that comes back holds only frames from before the base. An emptied folder cannot know the old numbers, so a chain that ends before its base, or in an earlier term, also counts as damage.

**Test.** `TestALogThatIsPutBackTooLateIsNotTakenForThePresentOne`, which panicked in the same way without the fix.

**Cost.** A log that came back just after the node had taken its first entries used to pass, by the luck of its numbers. Now it is ignored. If that happens on a majority, writes wait until
the voter that led them is back. Two scripts of [the forgotten vote](../disks/last-frames-of-a-majority-damaged.md) relied on that luck to set their case up; the variant that puts whole folders back is not affected, and holds.
