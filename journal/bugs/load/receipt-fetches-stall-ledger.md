# An auditor's receipts caused elections

**Found by** an independent test of the gateway, by a model.

**How it showed.** An auditor fetched old receipts, 4,000 at a time. The term rose by 3 to 5, and another member's writes timed out.

**Cause.** Each call had a goroutine, and read and hashed a bundle of up to 2 MB. Consensus waited among thousands of them. The limits counted calls, whatever they cost.

**Fix.** Every read takes a turn for its work: receipts, consistency proofs, pages, gets, the directory and the status. A party is charged the time that
its turns take, the one that has used least goes next, and none gets every slot. A call that has waited 1 s is told "busy". One whose connection has closed is dropped.
A call's own bytes count among the open reads, since a Receipt call could hold 1 MiB.

**Tests.** `TestPartiesGetEqualTimeWhateverTheirCallsCost` and its neighbours. `internal/lab/floods` has the costliest inputs of every call, and fails if one has no row.
Its flood of receipts caused an election and waits of 10 s before the fix. After it, 127 floods of 2 or 3 s each, by a member, a leaver, an auditor and an unknown key,
caused no election. Another member waited at most 0.6 s, and a node took at most 791 MB. Those floods have no long lineage, and a ledger of only 200 MB.

**A first try** made a timer for a call that was already past its deadline. Under `-race` and `synctest`, two such timers at once crash Go's detector. Such a call now fails without one.

**Cost.** A party's receipts use at most a quarter of a node's threads, and wait behind its own pages. A read may be told "busy" where it used to wait, and the SDK asks again.
These are three alternating runs beside the commit before the fix, with three nodes and the generator on four cores of a shared machine. The cores were full at 25,000 writes/s.

| | before | after |
|---|---|---|
| nodes' CPU for a read, at 25,000/s | 84, 84, 84 µs | 84, 83, 85 µs |
| for a write, at 10,000/s | 211, 216, 221 µs | 229, 229, 231 µs |
| for a write, at 25,000/s | 103, 96, 97 µs | 100, 98, 97 µs |
| p99 of a write, at 25,000/s | 229, 109, 99 ms | 279, 145, 169 ms |

The cause of the higher figures was not found. At 10,000/s the generator, whose code is the same, took 6% more too.
