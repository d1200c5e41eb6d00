# What became of the eased checks of 0.4.0

A model read the history from 0.3.0 to 0.4.0 for unsafe defaults (U), machinery that can hide a failure (H), eased fault tests (T), flaky tests (K) and narrowed promises (N). This page has the items that have been taken up.

| item | outcome |
|---|---|
| U1 to U4, U6: the defaults of `verify`, dual control, offers, `recover sign` and `up` | Fixed. U5 and U7 stay, with [the other warnings](warnings-read.md). |
| H1 to H6: expected failures excused too much | Fixed. Each excuses only its own symptom. |
| H7: missed flips | [Shown and fixed](../bugs/lab/missed-flips-passed.md). The flip that gives the entry back may still find its pack gone, and the nodes must become whole all the same. |
| H8: silent skips | Fixed. A test that lacks a tool fails in CI, and `TestNoTestIsSkippedWithoutAReason` lists every other skip. |
| T1: lines are tried with one strain, and 15 seeds | **Not restored.** Of 150 seeds with one strain, six have a write of 2.05 to 2.27 s on a pipe of 1 Mbit/s (`too-narrow-stall`), and one has an election at 5% loss. |
| T4: a leader's line that loses half its packets | In the simulator the worst of six seeds now waits 1.7 s. |
| K1: 0 or 6 bytes written | The test [waits for the 6](../bugs/lab/bucket-test-took-archives-snapshot.md). |
| K4: three networks for a hung read | [The retries are gone](../bugs/lab/hung-reads-test-met-no-read.md). The cause has not been forced. |

H9, T2, T3, T5 to T12, K2, K3, K5 and N1 to N9 have not been taken up.
