# Are the changed tests as strict as before?

This is a second reading, by a model that wrote none of the tests. It compares 5595ad39 with ca586779 (0.4.0) for the lab, and with 485f48ad for all other tests.
The manual was read again at 5c727b6c, which changes no test. Verdicts rest on reading, except under "What was run". No fault scenario, flood or real bucket was run.

## Findings

| | finding | mend |
|---|---|---|
| 1 | **`late-after-two-strains` needs only one strain.** With 150 seeds, the test of one strain fails seeds 39, 57, 61, 92, 112 and 115. Their waits, 2.02 to 2.26 s, equal those of the test of two strains to the nanosecond. Each first strain is 1 Mbit/s. The plain test passes because it plays 15 seeds. | Call it `too-narrow-stall`, and give that 2.3 s in the README. Excuse only seeds that have a pipe of 1 Mbit/s. |
| 2 | **The simulator's ceilings leave room for a regression.** They allow 12 late seeds where there are 6, 16 slow drains where there are 5, and 4 elections where there is none. So no test shows `trial-on-an-equal-line`. The ceiling on drains stays 16 when only 15 seeds are played. | Use `effort.Seeds(*seeds)` for the drains. Lower the ceilings. Find a seed with that election. |
| 3 | **`suite.py` excuses more than at 485f48ad.** Any elections on a narrow or policed pipe pass, with datagrams too, and four scripts do not print them. `narrow-pipe-costs-election` was seen only without datagrams. | Excuse them only with `--no-datagrams`. If the known trials make that flaky, at least print them. |
| 4 | **`known.Bug` no longer fails when its bug does not show.** A case can thus go stale unseen, as in 2. | Fail again where the case is deterministic. |
| 5 | **`TestBucketsUnderOneAccount` has lost the case of one key for all.** Only unit tests have it now. | Play the second half with one key too. |
| 6 | **`TestVerifyGivesUpOnAProfileThatHangs` allows 60 s,** where it allowed 12. | Let the profile hang for 20 s, or 12 to be as strict. |
| 7 | **The script `narrow-pipe-costs-election` gets 4 cores.** The same command gets 8 as `narrow-without-datagrams`. | Add `# cores: 8`. |
| 8 | **`receipts-on-a-share` holds if no bill is ever saved,** whatever the reason. | Add a share with no quirk, whose bill must be saved. |

## The lab, since ca586779

Files are under `internal/lab`, but for the first two.

| files | verdict | why |
|---|---|---|
| `.ci/run` | Stricter, with one easing. | A missing tool fails, and floods and planted bugs are new. The tests of `node/peer` now run alone, so under less load. |
| `scripts/known-issues` | Stricter. | A hang, an exception or a failed set-up now fails. The limit rose from 360 to 420 s, but the old one failed nothing. The old scripts keep 8 cores. |
| `known/known.go`, `known_test.go` | Both. | Only a named symptom is excused. See 4. |
| `known/testdata/lib/suite.py` | Stricter than 0.4.0. | It excused all of `recovers` and `valid-writes-saved`. See 3. Waits still have no ceiling. |
| `known/testdata/lib/tw.py` | Stricter. | A node's panic fails a script. |
| `run` of `narrow-without-datagrams` and `too-narrow-stall` | Stricter. | The flags are the same, and a loss or fork now fails. |
| `run` of `full-link`, `peak-backlog`, `refusals-after-failover`, `slow-after-a-liar`, `slow-after-policer` and `slow-links` | Same. | Each names its cores. |
| `slow-near-node-after-outage/check` and `writer/main.go` | Same. | They moved, and are still outside CI. |
| `faults/backlogs_test.go`, `faults_test.go` | Stricter. | Skips became failures, and only lateness is excused. |
| `faults/links_test.go` | Same. | It reads every log, but a follower's wait is an expected failure. |
| `faults/rot.go`, `shared.go` | Stricter. | A missed flip is an incident, but for the feeds' file. So are four tries with no loss on every voter. |
| `faults/paths.go`, `load/witness.go`, `record/record.go`, `check/check_test.go` | Same. | A late read now breaks `two-seconds` in place of `recovers`. |
| `faults/check/check.go`, `check/ledger.go`, `record/office.go` | Stricter. | Offers and claims are checked too. |
| `faults/check/waits.go`, `bucket.go`, `badbucket/badbucket.go`, `exercise.go`, `local.go`, `machines.go`, `scenarios.go`, `office/caller.go`, `office/gateways.go`, `office/office.go` | Same. | Code moved, or serves new scenarios. |
| `faults/disaster/disaster_test.go` | Stricter. | Two skips are gone. Every try is judged, and eight misses fail. |
| `faults/disaster/dropped_test.go`, `rig_test.go` | Same. | The audit must show just the recoveries that were made. |
| `compatibility/earlier_test.go`, `network_test.go`; `localnet/localnettest/build.go` | Slightly narrower, with reason. | The "ageless" programs differ from the releases in one constant, which scales the wait after an outage. The least wait stays, and the simulator tests this release's real one. |
| `compatibility/upgrade_test.go` | Same. | One untimed write goes to the old release first. The load keeps its 2 s. 0.4.0 is added. |
| `compatibility/damaged_test.go`, `migration_test.go`, `doc.go`, `testdata/story.sh` | Same. | They follow the new release. |
| `floods/floods_test.go`, `inputs_test.go` | Same. | Without the new flag nothing is excused. CI had no floods before. Its 300 ms are no evidence of the bound. |
| `lines/lines_test.go` | Stricter. | 1.5 s became 1.1 s, or 1.28 s with losses. A deleted test is back. |
| `localnet/drill/drill.go`, `safety/clone_test.go` | Stricter. | Signers get the base. Only a refusal passes for safety. |
| `localnet/protection_test.go`, `safety/vouch_test.go`, `safety/waypoints_test.go` | Same. | There are new tests, and a surer stop. |
| `sim/lines_test.go` | Stricter. | The old test keeps its seeds and limits. Two strains on 150 seeds are added, but see 1 and 2. |
| `sim/outboxes_test.go` | Stricter. | It has 150 seeds, and holds new writes behind a full log to 2 s. That log's drain may take 20 s. `TestWithOutboxes` is unchanged. |
| `sim/badline_test.go` | Stricter. | Losses of 50 and 70% must pass, on the same six seeds. The journal admits a late seed among 24. |
| `sim/dating_test.go`, `slowleader_test.go`, `losses_in_a_row_test.go`, `results_test.go`, `uplink_test.go`, `planted_test.go` | Stricter. | Expected failures became plain, or got lower ceilings. There are more cases. |
| `sim/sender_test.go` | Stricter, on another workload. | Order now binds writes that were given up too. These senders all set `Renews`, so none acts as one of 0.4.0. |
| `sim/join.go`, `cutshort_test.go` | Same. | The new ways to mend apply only with a bucket or a loss. |
| `sim/admission.go`, `intake.go`, `machine.go`, `process.go`, `world.go`, `beyond_test.go`, `leaps_test.go`, `recovery_test.go`, `stories_test.go` | Same. | They follow the product, or add tests. |

## Other tests, since 485f48ad

| test | verdict |
|---|---|
| `TestAClientLeavesASilentLeaderAsSoonAsAnotherLeads` | New, and sound. It allows 1.65 s, and takes 1.83 s without its fix. |
| `TestTwoMembersOwnServersUnderOneLocalName` | A fair replacement. The old form wanted a verdict with no call. Servers that answer "access denied" still count as one, which is the safe side. |
| `TestAClosedSessionOnTheShorterSideOfAForkThatWasGivenUp` | A fair replacement. It wants exactly one warning, and none for a kept session. That comes at the first connection, and no longer from the offline judgement. |
| `TestBucketsUnderOneAccount` | Harder in one way, but see 5. It deletes the nodes' objects itself, so it does not show that a change of owner alone is noticed. |
| `TestAStartWithoutOnePackThatMayNotBeOpened` | Stricter for a node, which must count the pack and leave it. A tool must still refuse. |
| `buckettest.Make` | Same. It passes over a conflict, but then proves the bucket by a write. |
| `TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped` | Stricter. The feed must stop first, and the mark must still be refused. |
| `TestARestartKeepsWhoSharesTheKeyUntilEitherKeyChanges` | The assertions are the same. A node without credentials now says "pending" where it said nothing. |
| `node/state/mended_test.go` | Stricter. Both orders must give the rows. The join now gets their digest. |
| `TestWhatWaitedInARecoveredNetworkOf040IsFinishedUnderTheNewestRules` | Same until April 2027. It then takes a new offer, and no longer the stored one. |
| `loseFirstEntries`, and the users of `StopStored` | Stricter. One stop must pack everything, and a surviving entry fails. |
| Former expected failures in `late_paths_test.go`, `void_bundles_test.go`, `recovery/order_test.go`, `snapshots_test.go`, `voidexport_test.go`, `adjoining_test.go`, `remoteread_test.go`, `offload/account_test.go` and `drill_test.go` | Stricter. They are plain tests now. |
| `hung_profile_test.go` | Plain now, but see 6. |
| `governance_guard_test.go`, `bucket_test.go`, `network.test.ts` | Stricter by one case or assertion. |
| All others | They add tests, or follow a renamed function. |

## What could fail on a starved machine

None of these was seen to fail.

| what | why |
|---|---|
| `narrow-pipe-costs-election` | It has 4 cores at a low priority, and any incident but an election fails CI. |
| All scripts of narrow pipes | A report keeps 8 examples, so a ninth election is not excused. |
| `TestFloods` with `-floods.untimed` | A call that times out still fails, and so does a failed call for the status. |
| The planted bugs | 59 builds at the lowest priority share 30 minutes with the floods. |
| `receipts-on-a-share` | It fails CI on a machine without FUSE or mount namespaces. |
| `TestALinkWhoseLaneStandsStillIsReplacedInTime`, `TestABraidThatDeliversNothingKeepsNoLinkUp` | They wait in real time. |

The new ceilings are on simulated time, counts or sums of constants, so load cannot push a run past one. A change to the links can, since it deals the seeds anew.

## The arguments

| page | verdict |
|---|---|
| `contradictions.md`, X2, X10 and X15 | Sound. The code agrees with X5 and X15. |
| X11 | "Unsafe" does not follow. Answering "unknown" to every write of a revoked key would tell it nothing. The promise is consistent as it is now worded. |
| X14 | It was false at 5595ad39, where the promises still had 3.8 s for two leaders. It holds for that figure at 5c727b6c. |
| The other items | They are coherent, and were not checked against the code. |
| `last6-two-slow-clocks-halt-four.md` | The three rejections are sound, but they do not show that no fix exists, and nothing was built. The members' clocks, which already bear out leaps, are not weighed as the second witness. |
| `unstored-session-goes-back.md` | "Only a linearizable read at every start could cure that" is wrong. The first program could withhold an answer that it cannot store. That costs availability, and should be weighed. |
| `full-link.md` | The sums hold: entries need 2.3 Mbit/s, or requests 1.7, of a pipe of 1.6. They cover only the last round of one seed, and not the waits on links that had room. |
| `backlog-at-the-peak.md` | The sum is right: 310,000 writes in 1.2 s at 130 µs are 34 threads. But 9 of those are the suite's. The nodes need 25 of 32, so it shows a limit of the test's layout. It does not cover new writes or separate machines. |
| `outage-backlog.md` | The sums hold: 52,800 writes in 1.4 s are 38,000 a second. |
| `slow-links.md` | It has no sum. Runs on more cores passed, which supports its claim, but the case at 25,000 writes/s was not among them. |

## What was run

These shared eight cores of a machine with a load average of about 33.

| test | result |
|---|---|
| One strain, 150 seeds | 6 seeds fail. |
| Two strains; outboxes beside a full log; both bad lines | They pass, with 6 late seeds, no election, 5 slow drains of 53, and 2.28 s one way. |
| Five new or changed tests of the client | Each passed 200 times. |
| The deposed leader's test without its fix | It failed 5 times of 5. |
| The two new tests of links, on one core at a low priority | Each passed 22 times or more, until the time allowed ran out. |
| The test of a retired guide, likewise | It passed 8 times. |
| Five new tests of `offload`; `TestOneStopPacksAllThatIsCommitted` | They passed 15 times each, and 3 times. |

## From 5595ad39 to 19c52905

Another model, which wrote none of these tests, read every later change to an existing test, script or checker. Its own mends, in bold, only add demands, and have had no second reader.

| test | verdict |
|---|---|
| `TestASnapshotInTheLedgersLastBundle` | Stricter. It excused a missing pack, and now demands a certified tail from the last short pack up to the snapshot. It only counted the outlines. **It now compares the outline with a whole ledger's.** |
| `TestPartsComeBackFromABucket` | Stricter. The node must lack exactly the loss, beside a void outline. Its outlines come from a ledger with no loss, which the mend above makes up for. A bucket with no outline is [an open bug](../bugs/storage/ready-before-bucket-can-recover.md). |
| `TestALateMarkOfAVoidEventThatAnEarlierReleaseHadPiped` | As strict. To undo from 3 in place of 4 is safe only if event 3 comes again. **It now demands that cursor in the advice.** |
| The receipt vectors; `TestATrueReceiptWithOnlyTheReplacedOrder` | Stricter. `under-rival-order` is still refused, for one exact reason. A new vector demands `void` where the installed order has replaced the other. No vector became valid. |
| `TestOneReadFillsALaggardsWindow` | Stricter. The read's first message has 357 entries and 11,663 bytes on both the old code and the new. The old limit of 200 entries met only a write of 2 that left first. If the first message is doubled, the old test passes and the new one fails. |
| `sim/admission.go` | Same. The new line is the one that `Server.Stepped` has. Both tests of outboxes pass with it and without it, with 5 slow drains, so it hides nothing there. Nor do they test the new rule. |
| `sim/lines_test.go`, `outboxes_test.go` | Stricter. For 150 seeds the ceilings fell to 1 election, 8 late seeds and 8 slow drains. Only a pipe of 1 Mbit/s excuses a late seed. That mends finding 1, and part of 2. |
| `disaster/rig_test.go`, `twice_test.go` | Same. The skipped search fed no verdict, and every audit is awaited. |
| `TestAClosedSessionOnTheShorterSideOfAForkThatWasGivenUp`, `pool/state_test.go`, `offload/account_test.go`, `admission/room_test.go` | Same. Set-up moved, or tests were added. |
| `TestVerifyGivesUpOnAProfileThatHangs`; `narrow-pipe-costs-election` | Findings 6 and 7 are mended, with 20 s and 8 cores. The form with 12 s had excused every longer wait. |
| `TestBucketsUnderOneAccount` | Looser (finding 5). **`TestBucketsUnderOneKey` is the old case again,** and deletes no object. |
| `receipts-on-a-share` | Finding 8 is mended, but CI had ceased to run the script. **CI runs it again.** It held 6 times of 6, on crowded cores. |
| `suite.py` | Looser than at 485f48ad (finding 3), and `scripts/known-issues` does not pass on what it prints. **An election with datagrams fails a script again, unless `TIDEWATER_TEST_CROWDED` is set.** CI sets that, so its scripts are still looser: three open bugs can cause such an election by chance. None showed in 12 runs at a load average of 68 to 121. `TestShortForm/narrow` and `TestFullLinks` excuse none. |

Finding 4 stands. So does the rest of 2: no seed shows `trial-on-an-equal-line`, and the ceiling on drains does not shrink in a short run.

One later commit, 1b461d11, wrote its new test over `node/listen_test.go`, and so deleted `TestCallersThatNeverSayWhoTheyAreKeepNobodyOut`. **That test is back unchanged,** and the new one is in `port_test.go`.
