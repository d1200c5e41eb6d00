# Changes to the fault tests since 0.2.0

This is a review by a model that wrote none of them. It covers every change to `internal/lab/faults` and `internal/lab/sim` from ed60c38 to 0b8f03c, and some tests elsewhere.
A test that is newer than 0.2.0 is compared with its own first form. No seed was changed, and no limit of the fault suite. The restorations are the review's own, and nobody else has checked them.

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
| `check.go`, `history.go`, `machine.go`, `process.go` | **looser in one rule, which the system fails by design**; otherwise stricter | Since 25e59cd a disk that is cut short may vote before its stamp, which `stamped-first` forbade. That vote is [the fix](bug-r20.md). Each such vote must be in the counter, be the only one of its term, and go to a log with all that the voter has signed. The stories of a disk that is put back fail if the noted vote is ignored. |
| `clients.go`, `intake.go`, `join.go`, `network.go` | as strict | They follow the product's calls. Hung reads and narrow lines occur only where a script asks. |
| `stage_test.go`, `change_test.go`, `clock_test.go`, `commit_test.go`, `dating_test.go` | stricter | Scripts have the real doubt of a jump. Each that needed a clock to be believed still has one. |
| `foreign_test.go`, `holes_test.go`, `resets_test.go`, `tenure_test.go`, `trickle_test.go` | stricter | Cases are only added. |
| `planted_test.go` | stricter | Six more bugs, though `unproven-votes-blind` repeats `compare-no-floor`. The other edits follow the source. |
| `backlog_test.go`, `cutshort_test.go`, `late_test.go`, `newborn_test.go`, `shutout_test.go` | stricter | New. |
| `beyond_test.go` | as strict | An expected failure has 40 writes in place of one. The case of one is now a plain test. |
| `results_test.go` | **was looser; restored** | 681fe58 replaced "at most 3 trials" by "at most 72 pieces of ballast". It now demands both. |
| `crowd_test.go`, d6e99a5 | **looser, and the system fails the old form** | A transition had to begin within 12 s, and then within 32 s. The product's wait rose from 10 to 30 s on purpose, [as a cost](bug-full-link.md). The test passed with either wait, and now demands 29 to 31 s. |
| `crowd_test.go`, 6ed923d | **looser; restored in one story of two** | The link is long for 11 s before it narrows, not 3. The story of excerpts now plays both. **That of the transition fails with 3 s:** the leader still takes the link for a short one, asks for no width, and does not wait for the voter. |
| **elsewhere** | | |
| `peer/mesh_test.go` | **looser, and the system fails the old form** | A greeting no longer saves the directory, [on purpose](bug-hung-node-folder-blocks-change.md). `TestARetiredNodeThatLostItsProofAsksForItOrIsToldHowToStart` fails if the node does not save a new one. |
| `server/leading_test.go` | stricter | It is new, and replaced nothing. Its clock stands still during work, so it passes if turns ignore time, but `TestALongPastIsReadOverSeveralTurns` then fails. Only `TestNoFloodOfWritesHoldsUpTheOthers` meets real CPU time, and it needs a flag. |
| `node/hungreads_test.go`, 6e744b2 | stricter | One look after 6 s, in place of many. A crowded machine could fail it. |
| script `too-narrow-stall` | stricter | It also looks for a late commit. As an expected failure it cannot tell that from a return of the stall, which only a long run of `narrow` would show. |
| the script for [a paused rotation](bug-paused-rotate-leaves-live-key.md) | stricter on keys; **looser in one step, which the system fails by design** | It also fails on a second live key. A rotation beside a paused one may say "not now", since the profile is locked, but must succeed afterwards. It held in one more run: 0 of 90, and 0 of 6. |
| **before 0.2.0** | | [Each was judged](loosened-tests.md). |
| 8db1bfa, 650ffa7, 776b202, b7e32cf | restored | The code agrees with that record. |
| 981dd49 | replaced, and as strict but for the excuse above | See `strain.go`. |
| 5198e33 | replaced | `TestUnderBacklog` makes real backlogs. The feature that the old weather served is gone. |
| 943927e | **not restored** | The system fails the old rule by design. See `sim/check.go`. |
| 9d57b6d | **partly restored** | Stalls are judged. The wait of a write that was admitted is not, and [the system would fail that](bug-too-narrow-stall.md). |
| three fixes that rested on seeds | replaced | Each has a script. A fourth, for seed 30009791, has none. |
