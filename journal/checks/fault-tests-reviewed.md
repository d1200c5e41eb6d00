# Changes to the fault tests since 0.2.0

This is a review by a model that wrote none of them. It covers every change to `internal/lab/faults` and `internal/lab/sim` from ed60c38 to 0b8f03c, and some tests elsewhere.
A test that is newer than 0.2.0 is compared with its own first form. No seed was changed, and no limit of the fault suite. The restorations are the review's own. [A second review](#since-0b8f03c) has checked them, and the later changes.

| test | verdict | reason |
|---|---|---|
| **`faults/check`** | | |
| `books.go` | as strict | The rules of version 1 apply only to events under that version, which only the new `rise` has. |
| `check.go`, `lists.go`, `reads.go`, `writes.go` | stricter | Lists and checkpoints are judged, and raise what later reads must show. |
| `office.go` | stricter | It judges a successor's feed. A page may count a later succession, but the earlier readers succeed nobody. |
| `votes.go` | stricter | Under version 3 a proposal must also meet the rules that it replaces. |
| `waits.go` | stricter | A stall on a far too narrow pipe is no longer excused. |
| `check_test.go`, `office_test.go`, `story_test.go` | stricter | Cases are only added. |
| **`faults`** | | |
| `disk/*` | stricter | Syncs can fail. Nothing changes unless a scenario asks. |
| `office/*`, `record/*` | stricter | A reader of lists and a succession are added. The reader has its own random stream. |
| `proxy/proxy.go`, `local.go` | as strict | Jitter counts towards a broken link. Only `reroute` has any, and it is never excused. No other scenario draws a further number. |
| `host.go`, `machines.go`, `scenarios.go` | as strict | They serve the new scenarios. |
| `votes.go` | as strict | It casts the votes, and proves the card, that version 3 needs. The checker counts for itself. |
| `cutoff.go`, `shared.go`, `syncs.go`, `upgrade.go` | stricter | New scenarios. `cut-off` is not in the short form. |
| `faults_test.go` | stricter | Five more scenarios, and `impatient` has its regions back, under the race detector too. |
| `sideways.go` (`impatient`) | stricter | The case of 0.2.0 keeps its timing and its rounds. Half of those also play the earlier case. The short form does not reach that one. |
| `strain.go` | stricter, with one new excuse | The wait of up to 21 s is gone. A new term passes only if the log and the map both show a handover to a better place, and the strain is then repeated. |
| `reroute.go` | **was looser; restored** | 2f3057c forbids elections. But 75a4da0 had dropped the links that begin short, and gave no reason. Each round but the first now plays them too. One run, of 5 voters at 400 writes/s for three rounds, held with a worst wait of 1.15 s. |
| **`sim`** | | |
| `check.go`, `history.go`, `machine.go`, `process.go` | **looser in one rule, which the system fails by design**; otherwise stricter | Since 25e59cd a disk that is cut short may vote before its stamp, which `stamped-first` forbade. That vote is [the fix](../bugs/disks/last-frames-of-a-majority-damaged.md). Each such vote must be in the counter, be the only one of its term, and go to a log with all that the voter has signed. The stories of a disk that is put back fail if the noted vote is ignored. |
| `clients.go`, `intake.go`, `join.go`, `network.go` | as strict | They follow the product's calls. Hung reads and narrow lines occur only where a script asks. |
| `stage_test.go`, `change_test.go`, `clock_test.go`, `commit_test.go`, `dating_test.go` | stricter | Scripts have the real doubt of a jump. Each that needed a clock to be believed still has one. |
| `foreign_test.go`, `holes_test.go`, `resets_test.go`, `tenure_test.go`, `trickle_test.go` | stricter | Cases are only added. |
| `planted_test.go` | stricter | Six more bugs, though `unproven-votes-blind` repeats `compare-no-floor`. The other edits follow the source. |
| `backlog_test.go`, `cutshort_test.go`, `late_test.go`, `newborn_test.go`, `shutout_test.go` | stricter | New. |
| `beyond_test.go` | as strict | An expected failure has 40 writes in place of one. The case of one is now a plain test. |
| `results_test.go` | **was looser; restored** | 681fe58 replaced "at most 3 trials" by "at most 72 pieces of ballast". It now demands both. |
| `crowd_test.go`, d6e99a5 | **looser, and the system fails the old form** | A transition had to begin within 12 s, and then within 32 s. The product's wait rose from 10 to 30 s on purpose, [as a cost](../bugs/links/full-link.md). The test passed with either wait, and now demands 29 to 31 s. |
| `crowd_test.go`, 6ed923d | **looser; restored in one story of two** | The link is long for 11 s before it narrows, not 3. The story of excerpts now plays both. **That of the transition fails with 3 s:** the leader still takes the link for a short one, asks for no width, and does not wait for the voter. |
| **elsewhere** | | |
| `peer/mesh_test.go` | **looser, and the system fails the old form** | A greeting no longer saves the directory, [on purpose](../bugs/consensus/hung-node-folder-blocks-change.md). `TestARetiredNodeThatLostItsProofAsksForItOrIsToldHowToStart` fails if the node does not save a new one. |
| `server/leading_test.go` | stricter | It is new, and replaced nothing. Its clock stands still during work, so it passes if turns ignore time, but `TestALongPastIsReadOverSeveralTurns` then fails. Only `TestNoFloodOfWritesHoldsUpTheOthers` meets real CPU time, and it needs a flag. |
| `node/hungreads_test.go`, 6e744b2 | stricter | One look after 6 s, in place of many. A crowded machine could fail it. |
| script `too-narrow-stall` | stricter | It also looks for a late commit. As an expected failure it cannot tell that from a return of the stall, which only a long run of `narrow` would show. |
| the script for [a paused rotation](../bugs/governance/paused-rotate-leaves-live-key.md) | stricter on keys; **looser in one step, which the system fails by design** | It also fails on a second live key. A rotation beside a paused one may say "not now", since the profile is locked, but must succeed afterwards. It held in one more run: 0 of 90, and 0 of 6. |
| **before 0.2.0** | | [Each was judged](loosened-tests.md). |
| 8db1bfa, 650ffa7, 776b202, b7e32cf | restored | The code agrees with that record. |
| 981dd49 | replaced, and as strict but for the excuse above | See `strain.go`. |
| 5198e33 | replaced | `TestUnderBacklog` makes real backlogs. The feature that the old weather served is gone. |
| 943927e | **not restored** | The system fails the old rule by design. See `sim/check.go`. |
| 9d57b6d | **partly restored** | Stalls are judged. The wait of a write that was admitted is not, and [the system would fail that](../bugs/links/too-narrow-stall.md). |
| three fixes that rested on seeds | replaced | Each has a script. A fourth, for seed 30009791, has one now: see below. |

## Since 0b8f03c

Another model, which wrote none of these changes either, judged every commit up to 19e0886 that changes or removes a line of a test, a script or the lab. Commits that only add cases are left out.
Its own restorations add cases or take away a grace, and nobody else has checked them.

| commit and test | verdict | reason |
|---|---|---|
| 18ef8e1, the restorations above | stricter | `reroute` keeps its first play. The stories keep their cases, and 29 to 31 s lies within 5 to 32. |
| c0636d0, a4e1ac8, 79f3415 | stricter | Every old demand stays, and more are made. |
| caa58ac, the model of order and `order_test.go` | stricter | Order is judged across a request's keys. 99 pairs get two round trips, where 20 got 21. |
| caa58ac, `state` | as strict | Two tests and one in the client had wanted a write saved behind a "not now", which was [the bug](../bugs/client/order-across-keys.md). They keep each other outcome. The random histories send again what is cut short, so they lose no load. |
| caa58ac, two scripts removed | as strict | Their bugs are fixed, and have plain tests in `state/overtake_test.go`. |
| bc0085b, a755bf0 | as strict | They follow a call, and add `policed`. `narrow` is unchanged. |
| 48e2fcb, `TestBug18…` | **was looser; restored** | The original distance had gained 10 ms of grace. The system passes without it, so that case has none again. It passes [narrowly](../bugs/lab/tests-that-rested-on-chance.md), but the same way in every run. |
| 48e2fcb and d04ae6b, `TestAnIdleNodeShows…` | as strict, with one excuse | The first commit was looser. Since the second, 4 s for the try and 2 s for the report are the old 6 s. Tries every 5 or 10 s fail it. The excuse: it asks again, for up to 30 s, while the node names another stall. The node tries every 2 s, so a machine that stalls it for 2 s more fails the test, as it did before. |
| b20eeb6 and 3f3634d | as strict | The second undoes the first, and its tests. `stranded_test.go` is as it was. |
| 99d37f6, `sim/check.go` | stricter | One more rule. |
| 99d37f6, the story of a disk that comes back | **had lost a case; restored** | It gained a rival in the same term, but the peer no longer lagged. Both forms now run. Both fail if the noted vote is ignored. |
| 3c4411d, `crossing_test.go` removed | as strict | Two tests demanded [a mechanism that is gone](../bugs/client/one-percent-loss-bars-sound-nodes.md). Without it the third is the case "stuck" of `TestClientLeavesAnEntryNodeThatFailsAndComesBack`, which allows 0.9 s and not 2. |
| e3d40ac, `removed_test.go` | stricter | The old case is one of four. |
| e3d40ac, `platform/vote_test.go` | **had lost a case; restored** | The advance came only after the vote's note was erased. The advance with the note has a test of its own again. |
| 3c46fcc, `longer-lossy-route` | **covered too little; widened** | The case of 10% became a plain test, but passes by its draw. [The expected failure now has it too](../bugs/links/longer-lossy-route.md#other-draws). |
| 0dc80d2 and befa91c, the scripts `outage-backlog` and `slow-links` | other cases; they judge nothing | Each expected failure moved to another seed, and the first to another scenario and rate. Neither can fail CI. The cases that they left (420012 and 430078) did not become plain tests, since they take minutes on quiet cores. |
| d04ae6b, `crowd_test.go` | stricter | The story is the same. The case of 3 s, which the system fails, is an expected failure. |
| d90549a and 9aad8fe, `TestNoRuleIsNamedForAStateThatHasNotComeAbout` | stricter on answers; **looser on time, which the system fails** | The old test demanded [a wrong answer](../bugs/load/passed-over-for-a-state-to-come.md). The new one fails on the code before d90549a, for each of its 25 transfers. The bound on round trips that the old answer bought is now an expected failure. |
| 38deeed, `lab/bubble` | as strict without `-race`; **sees less with it, and cannot be restored** | See below. No assertion changed. |
| c0a088a, `ledger/putback_test.go` | stricter | An expected failure is now a plain test, with its own case and five more. |
| e227854, the same file | **looser in one demand, which the system fails by design** | No remnant may outlast the holes, but only once the test has removed the note of a missed file. Until then [they stay on purpose](../bugs/storage/archive-put-back-destroys-later-writes.md). The demands on entries are unchanged. |
| 5e9ce75, the story of disks cut short of a change of voters | replaced; as strict together | The expected failure is now a plain story, in which the script installs the snapshot. That a node fetches it by itself is left to `TestAMajorityLosesItsLogsBackPastAChangeOfVoters`, on real processes. |

### Where the looser tests stand

A later reading, by the author of the first row's fix. [Another model has checked it](fault-tests-of-0.4.0.md#the-older-looser-tests).

| test | now |
|---|---|
| `crowd_test.go`, 6ed923d | It has its old form, and [passes](../bugs/consensus/transition-leaves-voter-behind.md). |
| `crowd_test.go`, d6e99a5 | The old limit of 12 s restated a constant of the product, and no promise. A voter needs 30 s to catch up on 10 s of a load that takes three quarters of its link, and writes go on meanwhile. The test now holds the wait to within a second either way. |
| `sim/check.go`, 25e59cd and 943927e | The old rule is [wrong](loosened-tests.md#943927e): it would halt a majority that can be confirmed only by a leader whom it must first elect. |
| `peer/mesh_test.go` | The old form demanded [the bug](../bugs/consensus/hung-node-folder-blocks-change.md), which was a greeting that waits for a disk. |
| the paused rotation | The old form demanded that two rotations run at once, which [left a live key](../bugs/governance/paused-rotate-leaves-live-key.md). |
| `ledger/putback_test.go`, e227854 | Its demand was about remnants, which went with [packs](../decisions/packs.md). |
| 9d57b6d | The simulator now judges the wait of every admitted write, in `TestNarrowLossyAndPolicedLinesCostNoElectionAndNoLateWrite`. On real packets only stalls are judged. The rest is still the known issue `too-narrow-stall`. |
| `TestNoRuleIsNamedForAStateThatHasNotComeAbout` | The old form demanded a wrong answer. Its bound on time is still the known issue `dependent-denials-take-round-trips`. |

### One thread for a bubble

The reasoning is right by the source of Go 1.26.8. `timer.unlockAndRun` uses `bubble.timers.raceCtx` for every timer of a bubble. `modify` and `maybeRunChan` call it on the caller's thread, with no lock of the bubble's.
They and the bubble's own loop call it on the system stack, which keeps its processor. So with one processor two calls cannot overlap. The package's test crashed in 10 runs of 10 without the fix, and in 0 of 10 with it.

| a planted race, under `-race` | reported in `bubble.Run` | in a plain bubble |
|---|---|---|
| two goroutines: at once, after equal sleeps, after unequal ones, after timers that are due; and two `AfterFunc` | 20 of 20 each | 20 of 20 each |
| the same under a lock, as a control | 0 of 20 | 0 of 20 |
| between two uses of one lock, so that only a true overlap shows it | 0 of 20 | 1 of 20 |

One more thing is lost. Code that sizes itself by `GOMAXPROCS` runs alone in such a bubble: the client has one signer, and the state prepares in one share.
A race that was planted between two signers was reported by no test in a bubble. Two tests of `client` on real nodes did report it, so CI would still fail.

### Two fixes that lacked a test

| fix | with it taken out | the new test |
|---|---|---|
| A leader's signatures end with its term | Seed 30009791 passes: it no longer reaches the bug. | `TestSignatureThatALeaderHadYetToPassOnEndsWithItsTerm` fails. The planted bug is `pass-old-signatures`. |
| A fence expires no sooner than the stray that it covers | With `FenceExpiry(plain)` in `client/strays.go`, the tests of order and of strays pass. A request that is no fence at all already failed three. | `TestAFenceCoversAStrayThatExpiresLaterThanANewRequest` fails with either, by a write that is saved out of order. |

### A retiree beside voters of 0.5.0

`upgrade --voters 4 --seed 403` retires an upgraded node while two of the three voters left run 0.5.0. The scenario waited for `safe_to_stop` before it upgraded them, and so waited for ever.

The retiree needs half of the voters to be [keepers](../decisions/keepers.md), and cannot learn that from 0.5.0. That release answers a retired node's `askHolding` and refuses its every other request, among them `askAccount`, which would show that a node has no bucket.
The one answer counts a pack in a bucket as held. Taking it for a disk could scrap the last disk that has a pack. Upgraded voters could ask and pass the answer on, but that is a new message for one upgrade, to save only a wait.

So the check was replaced. While less than half of the voters are upgraded, an upgraded retiree must say that it waits for keepers, which it does only once a majority has read the history back. `safe_to_stop` is then an incident.
From the step that upgrades half, it must say `safe_to_stop` within the same limit as before.
