# One valid request stopped all commits for 23 s, and took every node to 1.8 GB

**Found by** an independent test of the rules, by a model.

**How it showed.** A bank grew 100 bills to 11 KB each, and then presented and withdrew them 350 times in one request.

**Cause.** Nothing bounded what a request changes. Each write of 1.4 KB logged 2.2 MB of old and new rows, and every node had to apply the unit whole.

**Fix.** [Turns](denied-votes-stall.md) keep a unit to 5 MB and one write. Two more places had the same mistake:

- A ledger may hold such units already. Past 16 MiB, a unit's changes are gathered, and only the last value of each row is logged.
- A lagging node got up to 4,096 entries before a certificate let it store them, on the guess that each changes one row. Waypoints and messages now count an event by the bills that it can name (`ledger.Weight`).

**Tests.** `TestNoRequestOutlastsItsTurn`, `TestAUnitThatRewritesItsRowsOverAndOverIsAppliedInLittleMemory`, `TestNoMessageOfHistoryRewritesVeryManyBills`. The case now saves all 700 writes, with a longest wait of 0.06 s for the other member, no election and 440 MB.
A node that had been down for 50 s of that flood caught up in 3 s, and no node passed 875 MB. Without the weights that was 901 MB, so only the unit test shows what they are for: a flood several times as long.

**Cost.** That request takes about 50 s. History with events of many bills has more waypoints.

**Left.** An old unit that changes many different large rows still takes twice their size in memory, since a unit is kept or undone whole (`TestAUnitThatChangesManyLargeRowsIsAppliedInLittleMemory` is expected to fail).
The worst is 1,000 writes of 100 bills of 15 KB each, or 3 GB. Such a unit is committed, so it cannot be refused or cut short. The store takes rows only at a committed root entry, which comes after the whole unit,
so until then each new row must be held somewhere. Dropping the old values, which the store has too, would halve that and still leave it unbounded. A bound takes a place on the disk for uncommitted rows, which
reads, the digest and a rollback would all have to know. That is a new mechanism in every write's path, and it was not built.

We later tried a way round that mechanism. The log of versions lies in chunks of bytes, so such a unit's chunks can be mapped from a temporary file, and no reader need know. One request emptied 1,000 records of 64 KB, on a store on disk.
The heap that stayed until the root entry fell from 63 MB to none, but its peak only from 91 MB to 45, and the unit took 231 ms in place of 75. The rest is the gathered rows, which grow with the unit too, as does the store's batch, since a store
takes a whole unit or nothing. A full disk would also end the process with a signal and no message. So it was not kept.

History that 0.2.0 stored keeps its waypoints.
