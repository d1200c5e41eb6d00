# The check of release 0.2.0, in sum

This is how the manual summed it up. Independent tests, by models, later found many of [the journal's bugs](../bugs/README.md) in the same release.

Release 0.2.0 was checked at `dfe4fad`: 10 runs at 25,000 writes/s between three regions, every scenario, 173 minutes of `mixed` with 5, 7 and 13 voters, and 310,000 seeds of the simulator.
Its 50 million receipts showed no loss, fork or wrong answer, also when every node lost its unsynced writes. One later fix, to where the lead moves, had 7 runs and 18,000 seeds at `ed3b726`, which all held.
[check-after-speed.md](check-after-speed.md) has every run, and [faults.md](faults.md) has earlier ones.

- At 25,000/s the bound held when the leader or its region lost power, at 1% loss, and with 7 voters when the leader died in a change of nodes. Such a change with 13 gave 3.7 s, in a run whose clients were short of cores.
- It broke in 21 of 125 runs, for the causes that [check-after-speed](check-after-speed.md) lists. Nine of those are among the 67 of `mixed`, and eight of the nine had regions. `narrow` fails.
- It broke in 2 seeds of the simulator, by waits of 2.0 and 2.8 s.
- Three seeds broke a rule of safety, in the comparison of logs. That now [fences off](../../docs/protocol.md#coming-back) old signatures first.
- No test has cut the power of a real drive during the log's direct writes.
