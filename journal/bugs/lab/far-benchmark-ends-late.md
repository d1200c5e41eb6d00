# A far region's benchmark "did not end in time" (unexplained)

**Found by** the project's own measurements before 0.2.0: [with an uplink of 350 Mbit/s, and beside a joiner at 100 Mbit/s](../../decisions/between-regions.md), and [after a blackout](../../measurements/failures-measured.md).

**How it showed.** One region's benchmark gave no result. The journal does not say how long it was given, or what it was doing.

**Likely cause, not shown.** Each time the region had a backlog on a link that was full or nearly so. The benchmark ends only when every write that it has scheduled has ended, and a write's timeout
begins when it is sent. So a generator that is held up runs long past its `--duration`. In the overload of [backlog-grows-under-overload](../load/backlog-grows-under-overload.md), a run of 9 s took 57 s, and then ended with its report.
With all three nodes frozen 4 s after its start, a run of 7 s ended after 29 s, with status 3.

**Not tried.** The three runs had several machines, and were not repeated. So a hang is not ruled out, though a search for one [found only overload](../links/full-link.md#the-wait-of-90-s).

**Status.** No promise says when the benchmark ends. The late writes behind it are the open bugs `full-link` and `outage-backlog`, whose scripts are expected to fail.
