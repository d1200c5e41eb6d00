# A plan could not join states that each lacked a row which had changed between them

**How it showed.** A range of the history was lost, and the pool had two damaged snapshots of different ages. Each lacked a row that had changed in between. The base ended before the lost range, and the signers had to give both up.

**Cause.** A damaged copy could stand in only for rows that had not changed. It could not be replayed, since the first write that needs a lost row fails, and so does every digest after it.

**Fix.** The plan runs the rules on what is left of the older copy, write by write, and checks no digest on the way (`state/derive.go`). The rows that this makes stand in where the newer copy is damaged.
A write that needs a lost row makes nothing, or a wrong row, which matters only if the newer copy lacks that row too. The root entry's digest judges the result, as in any join.

**A wrong guess.** This was [argued to be beyond fixing](../../checks/rows-that-changed.md), or to need a second version of the frozen rules. The rules of one write are a function of the rows that it reads, so the same code serves.

**Cost.** It runs only after every other join has failed. It holds the older copy's rows in memory, but for references and history, and gives up past 2 GiB. It makes no rows for guards, clock entries or a change of nodes, and takes no hold of ledger time into account. Those rows must come from the newer copy.

**What no fix can give** (`row-in-no-copy-past-a-loss`) is a row that rests on the lost entries, if no copy has it or the rows that it follows from.

**Tests.** `TestSnapshotsThatEachLackRowsWhichChangedBetweenThem` was the expected failure. Its two neighbours have two changed records, and the refusal.
