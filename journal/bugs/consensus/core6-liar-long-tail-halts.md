# A dishonest leader halted an even set with a long uncommitted tail

**Found by** an independent test of the core, by a model, with one changed node among real processes.

**How it showed.** The liar gave half of the voters 70 MiB of root entries, and the rest one rival root entry. Once it was shunned and dead, an honest voter was elected, and nothing committed again.

**Cause.** A voter gives up a root entry only for a log that ends in a later term, and holds the leader's entries aside until then. Past 64 MiB it asks for a snapshot, but none was ahead of it.
That bound assumed that a leader leaves 16 MiB uncommitted at most. Followers held a leader to that only between two root entries.

**Fix.** A log with over 48 MiB past its commit point is full. It then takes only certified entries, and the unit that begins a term, which lets an honest heir commit the rest.

A bound that differed between nodes would itself halt the ledger, since a voter would refuse what its leader can never drop. So:

- The count is exact. The old one began at 0 with each start, and included entries that had been dropped.
- A leader goes by the same count. Before, it could add another 16 MiB of writes after each restart. It now adds no root entry or handover to a full tail either.
- A full follower only rejects the append. Calling the entry invalid could stop an honest leader that has inherited it.
- Entries that the leader calls committed wait aside for their certificate, as those with a late date do.

**Rejected.** Exempting all inherited entries exempts the liar, who need only claim a later term. Lifting the bound on what is held aside would let any node fill a voter's memory with unchecked entries.

**Test.** `TestWritesGoOnAfterALiarsLongTail`, with and without restarts, failed on the old code once that had the same small bound on what is held aside.
`TestLeadersThatCannotCommitAFullTailAddNothingToIt` and `TestAFullTailMakesWayForCertifiedEntries` check that the new bound halts nobody.
The test of the same name in `localnet/safety` plays the find on real nodes, with the real bounds. Its liar goes on with as much of the tail as the voters take. With the bound removed, no write was saved in 30 s.

**Cost.** A node that catches up on history without waypoints turns to a snapshot after 112 MiB of entries, if 256 MiB of changes have not come first. Voters of 0.4.0 still take any tail.

A full tail still takes the units that begin terms. [That was a bug of its own.](liar-piles-up-elections.md)
