# Jobs of CI on cores of their own

## The problem

CI had refused two of the last four changes, and took 24 to 26 minutes. It was one script whose steps shared all the cores, so tests of real nodes ran beside the simulator and the linter. A starved node looks like a stalled one.
The script had grown excuses to match: nine scripts of late writes excused a wait of any length, and 13 scripts of fixed bugs never ran. It set `TIDEWATER_TEST_ALL` everywhere, so it never saw that the README's own `go test ./...` failed.
It also stopped at the first failure, so each fault cost a whole run.

## Options

- **Keep the steps, and lower the priority of the untimed ones.** The old script did that in two places. But a node starts a session of its own, and Linux shares the processor between sessions before it looks at priorities.
- **Pin each network to four cores.** Most networks wait nearly all the time, and a few need six cores for a moment. So this would waste most cores and still starve the few. It was not built.
- **Run the packages of real nodes only under the race detector.** That would save about a fifth of the time, but nothing would run those tests at a release's speed.
- **Jobs that each get a set of cores.** This was chosen. Within a job, networks still take turns, with two cores for each, or three under the detector. The scheduler is 50 lines.

The scripts of late writes became rows of `TestLateWrites`, with their seeds and loads, and a ceiling each. Two scripts had the same run, so one row now serves both.
The ceilings are wide. These are the waits that the scripts gave on 8 cores each beside other work, at a load average of 45:

| case | worst wait, s | ceiling, s |
|---|---|---|
| `peak-backlog` | 30.7 | 60 |
| `refusals-after-failover` | 16.2 | 40 |
| `full-link` | 10.8 | 30 |
| `slow-links` | 5.8 | 20 |
| `slow-after-policer` | 4.0 | 10 |
| `slow-after-a-liar` | 2.8 | 10 |
| `narrow-without-datagrams` | 2.8 | 20 |
| `too-narrow-stall` | 1.0 | 10 |

On 8 cores of their own, the first two then waited 6.0 and 10.1 s.

## What it showed

- Going on after a failure found four stale tests in one run.
- One planted bug was no longer caught. Its test replayed a seed, and under version 6 that seed never reached the old dating. The search then fell back to the whole simulator, and took ten minutes to say so.
- Cores of one's own do not help against the host. It took up to 56% of this machine's time while all cores were busy.
- Nor do they help against other jobs' use of the disk and the memory. We first ran the fault suite under the detector on 12 cores a half, beside the simulator and the builds of planted bugs. In `rot` all links fell silent for a second, the driver's own
  sync took 671 ms, and a write waited 2.08 s. The builds are the likely cause, but that is not proved. Those jobs now run first and alone, on 16 cores a half, as they did in the old script.
- The test of 25 voters found no leader under the detector on 12 cores that three other networks shared. Its links were replaced as silent, again and again. It now runs among the first jobs too.
- A drill began its deadline before it waited for a turn. With fewer seats than before, that wait used it all.
- A test of links failed under the race detector while other work shared its cores, at a load average of 250.

## What it costs

A job's idle cores help nobody, and CI now runs more than it did. So it is no quicker. The largest jobs are the tests of real nodes, twice, and the fault suite under the detector.
