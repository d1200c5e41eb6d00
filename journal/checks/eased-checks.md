# What became of the eased checks of 0.4.0

A model read the history from 0.3.0 to 0.4.0 for unsafe defaults (U), machinery that can hide a failure (H), eased fault tests (T), flaky tests (K) and narrowed promises (N). This page has the outcome of each.

| item | outcome |
|---|---|
| U1 to U4, U6: the defaults of `verify`, dual control, offers, `recover sign` and `up` | Fixed. U5 and U7 stay, with [the other warnings](warnings-read.md). |
| H1 to H6: expected failures excused too much | Fixed. Each excuses only its own symptom. |
| H7: missed flips | [Shown and fixed](../bugs/lab/missed-flips-passed.md). The flip that gives the entry back may still find its pack gone, and the nodes must become whole all the same. |
| H8: silent skips | Fixed. A test that lacks a tool fails in CI, and `TestNoTestIsSkippedWithoutAReason` lists every other skip. |
| H9: checks that CI never ran | CI now plants the 59 bugs that one story catches, and floods real nodes with every call, untimed. `scripts/long-checks` runs the rest. By hand, all 80 orders of an upgrade passed, and every planted bug of the simulator and the packages was caught. Five planted bugs of real nodes, and the timed parts, were not run. Most scripts of earlier bugs are still not in the repository. |
| T1: lines are tried with one strain, and 15 seeds | Restored, with two strains and 150 seeds. Six seeds have a late write, which is an expected failure. So is an election, which one seed has had. |
| T2: no timed drain beside a full log | Restored, with 150 seeds. It [showed a bug](../bugs/load/backlog-fills-log-before-new-writes.md), which is fixed. The limit on the drain's own length is an expected failure of `peak-backlog`. |
| T3: wrong clocks with no member to tell the time | Restored, as the expected failure [`most-clocks-wrong`](../bugs/consensus/most-clocks-wrong-without-members.md). |
| T4: a leader's line that loses half its packets | Losses of 28, 50 and 70% are plain checks on the test's six seeds. One of 24 seeds takes 2.07 s at 50%, and 70% in one direction takes 2.28 s (`bad-line-left-late`). |
| T5: backlogs are not timed in CI | The strict form, with both peaks, is `scripts/long-checks backlogs`. It needs idle cores, so CI still excuses late writes, and nothing else. |
| T6: full links read only the leaders' logs | `scripts/long-checks full-links` reads every node's log. CI's only policer on real packets is still a script that excuses late writes and elections. |
| T7: a slow near node | It is `scripts/long-checks near-node`, with the same steps. Its one run, at a load average of 98, **reached no verdict**, since a write timed out. |
| T8: a pipe that others overflow | Restored on a modelled pipe. Where others take 90% of it, the test is an expected failure (`no-way-for-a-standing-queue`). |
| T9: a backlog's limit of 1.1 s | Restored on clean paths. **The far and lossy path takes 1.11 s, and is allowed 1.28 s,** where it was 1.5 s. |
| T10: neighbours share one copy | A new story has all neighbours answer late, and a planted bug shows that it needs that rule. It and the story of a crowded link make both old checks, from the first write and with no surge. With no sign of a full line, the leader sends a copy to each on purpose. |
| T11: `settled-by-later-term` | It is planted on real nodes again, with the review of refusals off, and is caught. |
| T12: smaller tests for two scripts | Both scripts are back, and hold. CI runs `receipts-on-a-share`, and `scripts/long-checks` the one with 2 million entries. That one's first run, at a load average near 100, could not be set up. |
| K1: 0 or 6 bytes written | The test [waits for the 6](../bugs/lab/bucket-test-took-archives-snapshot.md). |
| K2: a loss that never came | [Forced and fixed](../bugs/lab/first-bundle-stayed-in-memory.md). |
| K3: stops until every node has packed | [Forced, and fixed in the node](../bugs/storage/clean-stop-leaves-last-certificate.md). The loop is gone. |
| K4: three networks for a hung read | Forced. It had the cause of K3, and [the retries and the extra restart are gone](../bugs/lab/hung-reads-test-met-no-read.md). |
| K5: detours under the race detector | It also shows without the detector, on one core. It is now the known issue [`detours-on-one-core`](../bugs/client/detours-on-one-core.md), with an expected failure. CI still gives the scenario 16 cores. |
| N1, N6: faults in a row, and four more late cases | The promises now say that the bound applies there too, and that a known issue is a bug and no exception. |
| N2: waits of 8 s in the soak | **Open, and the README says so.** The five waits after a fault resemble `peak-backlog` and `far-connection-crawls`, which have expected failures. No test shows the three with no fault, and no separate machines were at hand. [Half an hour on one machine](half-hour-between-regions.md), at 1,000 writes/s, had faults in force at all eight late waits that its report lists. |
| N3: wrong clocks | The promise is back, and so is the known issue of T3. |
| N4, N5: a leader's bad line, and a narrow link | Both promises are back, beside the known issues that break them. |
| N7: a retired node is no guide | It is [a known issue](../bugs/client/retired-node-is-no-guide.md) with an expected failure. |
| N8: two orders of one plan | [Fixed](../bugs/recovery/two-orders-of-one-plan.md). |
| N9: 2.17 s in `narrow`, and 2.57 s in `mixed` | Both runs were repeated, and both broke the bound again. They are now the known issues [`narrow-pipes-stall-twelve`](../bugs/links/narrow-pipes-stall-twelve.md) and [`backlog-beside-wiped-nodes`](../bugs/load/backlog-beside-wiped-nodes.md), with expected failures. Neither cause is proved. |
