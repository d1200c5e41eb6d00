# Are the fault tests of 0.4.0 as strict as those of 0.3.0?

The reviewer is a model that wrote none of the changes. It read every change to an existing file of `internal/lab/faults`, `sim` and `localnet/safety` since 37537ab, and its authors' lists of
other changed tests. Where reading left a doubt, it planted a bug or counted the faults that a run really struck. Runs had two cores of a machine whose load average was 20 to 70 on 32.

No limit, rate, duration or seed of an existing test was changed. The tests that became weaker did so because the product changed under them. The repairs below are the reviewer's own, and have had [a second reading](#a-second-reading-of-the-repairs).

## Weaker, and restored

| test | what had happened | how it was shown | now |
|---|---|---|---|
| Every fault scenario's reads, refusals and feeds | The SDK now has a second node confirm another member's node. So one node's wrong answer was corrected before it reached the record, though that node's own member would believe it. `rot` relied on an unchecked feed. | A planted bug let `n4` skip its read barrier. `each`, with 5 voters, 2 sessions and 15 s, passed at seeds 1 and 2. After the repair both broke `fresh-reads` 17 times. | The sessions, the observer, the offices' SDK clients and each founder's first writer take every node's word. One more session and the second writers use checked reads. |
| `safety`, for a client that reaches all nodes | The same. | By reading. | It trusts them all. Three planted bugs of the read barrier were run, and are caught. |
| `decay` | A first pack takes up to 3 s, and the first round came before that. The short form has only that round. | At seeds 1 to 3 it spoiled no page, and only one of two victims lost a file. 0.3.0 struck both kinds. | It waits for the packs, and fails if none comes. Six seeds each struck 3 pages and 2 files. |
| The simulator | Its ledgers now begin at version 4 of `apply`. Only five stories and the test of the switch still played version 3, which every network runs until its members vote. | With version 3 forced, 322 tests passed. Of the 16 that failed, 12 need version 4, and 4 count on an election entry's size. So no bug was hidden. | Eleven files of stories about safety play both versions, and `TestSeedsAtVersion3` plays 150 seeds in each of six weathers. The stories about speed, links and clocks play only version 4. |
| The simulator's `denial-holds` | If the answering node trailed, the leader's refusal went unchecked. | By reading. | The leader's claim is checked as before, and then what the node tells. |
| `TestANodeOfTheLastReleaseIsSentNothingThatItCannotRead` | It ran at version 4, which 0.3.0 never sees, and did not look for the new fields of an election. | By reading. | It runs at version 3, and refuses those. |
| `young-voter-without-log` | Wiped voters stood in for its joiners. | By reading. | `TestJoinersThatLoseTheirLogsResumeBesideALogThatHasAll` has real ones. |

## As strict

| change | why |
|---|---|
| The proxy drops a dial that was given up during a cut. | Such a dial holds only a TLS hello. Data that a dead sender left at a cut is still delivered late. A failure of the proxy voids a run, and does not pass it. |
| `own-node` and `stranded` trust every node. | That is what a client of 0.3.0 did. `two-nodes` adds the checked case. |
| `rot` flips bits in packs, their indexes and the counter's new file. | The same kinds of data are hit. A flip keeps the file's time, which is harder. |
| `decay` wants the range back, and not the file's name. | A mended pack has another name. Every run still ends by reading each entry from each node. |
| `failed-syncs` refuses `.draft` and `1.base`. | There is no index file. In one run, 20 stops came from a refused sync in the archive. |
| `shared-damage` lets its last flip miss. | In one run all five voters still logged the loss, and four lost their states. |
| Votes set `Unprotected` where the change needs it; `rise` begins at the genesis's version; the checker parses election entries. | No draw or step differs. The checker does not recount an election's votes; `audit` does, under `--office`. |
| The simulator excuses a faulty voter, and drops `fresh-read` beside one. | Only new runs have such a voter. |
| Half of the simulator's seeds know the members' clocks. | Both cases exist in the field, and the checks are the same. |
| `divergentTail` has three writes; Bug02 finds its root entry last in the unit. | The set-up still asserts two logs of one size. Version 3 has its two writes again. |
| Planted bugs have new patterns. | Each drops the same rule. They were read, and the simulator's were not run again. |
| `TestSetsOfATailThatIsDroppedWaiveNothing` wants the old tail. | The new rule keeps that tail, and the commit must still be the genesis. |
| The restored machine and the clone | They stay known issues for odd sets, with the same steps. The clone's links are now cut after the write, while the voter behind is stopped in both forms. |
| `lying-voter` forges a signed vote. | A false size no longer makes a voter lie. It still shows at three voters. |
| `TestEveryOrderOfAnUpgrade` begins at 0.3.0. | It has the same 80 orders and more checks. CI plays 4, where it played 9 over three releases. |
| `TestNoLieIsReportedAsSaved` allows 15 requests, not 5. | Three fake nodes now take writes and lie, where one did. The result that it demands is the same. |

## Narrower on purpose

- `most-clocks-wrong` is plain only while members' clocks are known. Without them the voters cannot tell the case from an outage.
- A majority that has lost its disks resumes only after an operator has vouched for a counter. The known issue now loses the counters too.
- No disk of 0.1.0 is trusted, and a young empty archive on a volume is waited for. The tests of the opposite are gone.
- Tests of running beside 0.1.0 or 0.2.0, and of going back to them, went with those features. The upgrade from them has no load, since it has a pause.
- No test has a pack of over 4 GiB. A retired node whose ledger ends inside a pack that all voters lost cannot be checked.
- A bulk issue takes a whole DCSA document under any visible name, and a plan lists an edited copy that has a plain name.

## Scripts that can no longer set their case up

Each bug's page under [bugs](../bugs/README.md) tells of its script. The scripts are not in this repository. The tests for the first eight rows were read beside their scripts; the others were matched by their bug's page or their author's list.

| script | what stops it | the test that replaces it |
|---|---|---|
| sdk-session-not-in-profile | a title | `TestEveryReadBesideAFollowerThatLags`, `TestAWriteIsInTheProfilesSessionBeforeItsCallerHearsOfIt` |
| record-successor-feed | a title | `TestEveryReadBesideAFollowerThatLags` |
| sdk-void-document-live-unasked | a title | `TestAVoidDocumentStaysVoidWhoeverWouldHoldIt` |
| sdk-reissue-repeat-refused | a title | `TestThePrintedCommandIssuesAVoidBillAgain` |
| sdk-list-position | a title | `TestAListIsExactlyTheStateAtItsPosition`, which forces the race that the script waited for |
| sdk-waits-on-flapping-follower | a title | `TestAStaleReadDoesNotWaitForAFollowerThatFlaps`, with fake nodes, and 0.6 s in place of 2 s |
| rules-revoked-key-trades | a title | `TestAKeyThatTheRosterForgetsIsRevoked`, at every version |
| rules-unshown-writer-key | a title | `TestAProposerCannotPutItsOwnKeyOnACard` |
| growing-file-becomes-bill | a manifest | `TestHalfOfAnUploadBecomesNoBill`, `TestAFileThatChangesAfterItIsReadIsNotTaken` |
| sdk-bulk-issues-copies | a manifest | `TestNoCopyOrByProductIsPlannedAsABill`, `TestAManifestRefusesBothOfTwoFilesWithOneNumberOrOneContent` |
| sdk-bulk-later-takes-number | a manifest | `TestADocumentThatCannotBeReadKeepsItsNumber` |
| sdk-bulk-line-ignores-file | a title | `TestALineThatIsADocumentAndNamesAnotherIsRefused` |
| sdk-bulk-rerun-replaces-live-receipt | a title | `TestNoCommandLosesASalt` |
| sdk-consignee-and-endorsee | a title | `TestTermsOfAnIssue` |
| gate-sigterm-cuts-upload | a title | `TestGateway`, in "stop during an upload" |
| receipts-on-a-share | a title | `TestAFolderThatCannotBeSyncedIsNoError`, `TestWhatIsTypedOrLeftLyingIsNotMisread`. **A share with no file modes has no test,** since that takes FUSE. |
| ops-install-skips-founding | `--unprotected` | `TestAGenesisThatWasSavedInTheNodesFolderIsStillInstalled` |
| ops-killed-first-start-stalls-upgrade | no going back | `TestNodesThatAllDieWhileTheyMigrateResume`, `TestEveryOrderOfAnUpgrade` |
| ops-second-upgrade-distrusts-disk, ops-trial-copy-loses-writes | no going back | `TestBesideACounterOfTheFirstReleaseEveryEarlierStampIsInDoubt`, `TestEveryOrderOfAnUpgrade` |
| audit-export-cannot-mend-gaps-file, -cannot-mend-hashes-of-lost-range, -disowns-only-copy, -stuck-after-wider-loss | packs | `TestNoDamageButToAnEntryCostsAnExportItsOnlyCopy`, `TestAnExportGivesUpOnlyTheLostEntryThatIsDamaged` |
| audit-receipt-beside-gap-called-invalid | packs | `TestAReceiptBesideAGapIsValid` |
| core-congested-without-waypoints | packs | `TestAFollowerThatNoCertificateReachesAsksForASnapshot` |
| disk-lost-index-never-rebuilt | packs | `TestBug30LostIndexIsRebuiltWithoutPeers`, `TestEveryIndexAndArchiveDamagedInAnotherPlace`. **Neither has the script's 2 million entries.** |
| disk-lost-state-after-accepted-loss | packs | `TestOneSoundStateRestoresTheOthersWithNoCommit` |
| disk-power-cut-after-lost-history | packs; it failed to set up on 0.3.0 too | `TestAKillAfterAnAcceptedLossCostsNoRow`, and the scenario `shared-damage` |
| disk-scrub-reads-the-cache, leads-retiree-safe-by-page-cache | packs | `TestTheScrubReadsPastTheCache`, `TestAHoleStaysUntilItsEntriesReadBack`, with a simulated cache |
| leads-bad-page-destroys-all-rows | packs | `TestStatesDamagedInDifferentPagesMendEachOther` |
| leads-clean-stop-drops-logged-entries | packs | `TestTheLogIsNotReleasedForADamagedArchive` |
| leads-returned-range-lost-again, ops-retiree-safe-with-only-copy | packs | `TestARetiredNodeIsNeededWhileItAloneHoldsAnAcceptedLoss`, `TestNoNodeIsReadyWhileARangeIsOnItsWayBack` |
| ops-fill-forgets-holes | packs | `TestAHoleOutlastsACrash`, `TestFillFindsDamageThatTheNodeHadNotMet` |
| ops-fill-skips-entries-beside-gap | packs | `TestTheEntriesBesideAnExportsGapAreFilledIn` |

Twelve more scripts that change nodes, run old releases or rotate a feed were run unchanged, and all hold. [The release's check](release-0.4.0.md) has since run every script, or an adapted copy of it.

## A second reading

Another model, which wrote none of them, read the changes that this review made, and the last ones by others. It ran none of them.

| change | verdict |
|---|---|
| The checks that no second node masks, the simulator under both versions, `decay`, and the real joiners | stricter |
| The roots in the desk's test certificates, and the planted bug `read-size-only` | as strict |
| `TestFollowerWithClientsIsNoSpare` makes a write that is saved | As strict for saved writes. That a refusal wakes a spare was dropped on purpose, and a new test checks the opposite. |
| `TestUnreadAnswersToKeyUpdatesAreBounded` closes the client's window first | As strict. Its author saw it fail with the bound removed. |

It also read the last fixes to the product, and found three faults. One is [fixed](../decisions/members-clocks.md). The other two were found by reading only, and have since been fixed, each with a test:

- An entry node that reviews a refusal ignores the earlier writes of the same batch. "Refused" is still true, but it can name an older rule than the conflict that the leader found.
- A client whose clock is over 10 minutes slow, and that reaches one untrusted node while its other dials hang, signs expired requests until those dials end after 3 s.

## The changes since fd7ffc0

A third model, which wrote none of them, read every change to an existing test, to `internal/lab` and to `.ci` since fd7ffc0. It also searched the unchanged tests for three things that the product's
changes could have made easy: filler that now compresses, confined clients that can now take a detour, and loads that now share more signatures. Its runs had 16 cores of a machine whose load average was 45 to 115 on 32.
Its repairs have had [a second reading](#a-second-reading-of-the-repairs).

No rate, duration, seed or bound of the fault suite was changed. The search found [one bug in the product](../bugs/links/compressed-ballast.md).

### Looser

| test | what had happened | now |
|---|---|---|
| `TestHandshakesDoNotPileUpAtAPausedNode` | It allowed two handshakes, where it had allowed one. No test showed what the second gained. | It has its old limit, and [the client was changed](../decisions/dead-paths.md). That test's client is idle, so two new ones have a call waiting: it adds one handshake among all nodes, and a lost handshake costs it under a second. |
| `TestNewWritesPassABacklogThatStaysWithTheClient` | It no longer demanded 45% of the room for a backlog beside its own client's flood, and nothing replaced that. The backlog gets 22 to 32%. | **Not restored,** since old writes now get only the room that new ones leave. The old check is the known issue `backlog-gets-under-half`. A plain check wants 60% for the flood, 15% for the backlog, and 90% together. |
| `TestAShortOutagesBacklogGoesFirstButNotForLong` | It no longer demanded that a later write yield for 300 ms. That write leaves after 100 or 217 ms. | **Not restored,** for the same reason. The old check is the known issue `short-backlog-shares-room`. The bound on later writes fell from 2 s to 0.4 and 1 s. |
| The script `slow-near-node-after-outage` | It was deleted once it passed. Its replacement has fake nodes that say "busy", and no narrow line. | The script is back with the same steps, outside CI. Its author had 1.75 to 1.78 s. The review's one run **failed, with 2.01 s**, at a load average of 76. |
| `TestANodeThatLagsRefusesNoNewKey`, unchanged | Its client was to reach only the node that lags, and could now take a detour. | It takes none. |
| `TestBug29SnapshotLargerThanAnyBufferOverAConflictingEntry`, and the large records of both tests of floods, unchanged | Their values were zeros, which a pack now compresses. | They are random. |

### As strict

| change | why |
|---|---|
| The scenarios with linked clients, `safety`, and three tests of the SDK set `NoDetours`. | Their clients are confined as before. |
| `narrow` and `policed`, unchanged, on links that compress | Their writes have random numbers and commitments, and a signature each, so they shrink only as real ones do. In two runs of `narrow` and one of `policed`, at 1,000 writes/s, the 10 s on a far too narrow pipe still left about 10,000 waiting. All three broke the bound, and the policer still cost elections and 6 s without a saved write. |
| The suite's loads, with the outbox | They set `MaxBatch` to 1, which the outbox keeps to. Writes that are held on one key share a signature, as they did. |
| `rot`, `shared-damage`, `acceptLossOf` and `TestTwoDamagedCopiesMakeASoundOne` aim at a record, and not at an entry's bytes. | One checksum covers both, so the same bundle is lost. `rot` still has the node serve the entry. |
| `acceptLossOf` and the tests of hung reads take more steps to set up. | The steps come before the fault, and the assertions are the same. |
| `checkFeedsBeside` looks for `key3000`, and not `key2999`. | The old form counted on an order between requests on different keys, which nothing promises. The new key is the last write, so the feed must reach at least as far. |
| `writeBulk`, the tests of long links and the link's probe use random bytes. | Their sizes are the same. |
| `majority-of-disks-lost` is a plain test. | It demands less than the known issue did: the members must sign an order. Without one, going on could undo saved writes, and the test now forbids that. |
| `unbounded-tail`, `own-node-cut-from-leader`, `feed-file-truncated` and `costly-request-with-denials` are plain tests. | They have the same set-up, and the same limit or a tighter one. |
| The simulator's checker hashes a leader's uncommitted entries itself, and a third of the seeds have surges. | A committed root must still come from the node. No draw was added. |
| Three planted bugs have new patterns. | Each drops the same rule in the new code. They were run, and each is caught. |
| `TestABacklogOnASlowNetworkKeepsNoNewWriteWaiting` has a node that refuses Hello. | Its fake keeps one line, as only 0.3.0 now does. The bounds are the same. No test has this load against a fake with two lines. |
| `TestWritesAreSignedWhileTheyWaitForALeader`, `TestFlightsLandOnceInAnyOrder`, `TestCloseEndsEveryTake`, the test of drafts, and the digest's vector test | Each went with its mechanism. The checks of expiries, and of a write that is given up, are kept. |
| `TestALongPassKeepsItsNumberOfSources`, the hub's tests, `TestNoTakerSleepsThroughRoom`, `TestCloseEndsWritesThatWaitForEarlierOnes`, `TestSpentRowsGoFirst` | They follow a new interface or constant, with the same assertions. |
| CI runs two packages in halves. | One pattern is given to `-run` and to `-skip`, so no test is left out. |

### Benchmarks

`bench` makes and times writes as that of 0.3.0 does once it is given `--shared`. The workload's files are the same, and a wait still ends after the receipt is verified. These figures do not compare directly:

- With `--shared` the new SDK puts more writes under a signature, so the gain is not the nodes' alone.
- `--reads` now makes checked reads, of which up to 48 share a call. `--gateway` sends two more fields.
- The values of `--flood` are zeros, which links and packs now compress.
- The roofline counts the new digest. `BenchmarkDrain` has rounds of half the size, and counts the leader's tree and the root entry apart from the ordered time.

### Logic that is written twice

A search for repeated runs of six lines found 108 pairs with a new side. They are imports, lists of constants, the verifier's built page, one benchmark, and two calls of one function with their checks. None was worth merging.

## The changes since 9fb2bc5

A fourth model, which wrote none of them, read every change to the fault suite, the simulator, the known issues, the tests of links, the SDK's timed tests and `.ci/run`, up to 7a26691d.
Unless it says otherwise, its runs had 16 cores of a machine whose load average was 40 to 75 on 32. Its repairs have had [a second reading](#a-second-reading-of-the-repairs). It did not run the planted bugs.

### Known issues that had left the list

| issue | its old form | held in CI by |
|---|---|---|
| `early-transition-halts`, `follower-stuck-after-false-leader`, `transition-leaves-voter-behind` | It passes. | The same story or seed, as a plain test |
| `narrow-leader-little-wider`, `slow-clocks-and-old-log` | It passes. But each old line said more than its story, and **the rest is not fixed.** A write still waits 4.2 s if [the others' lines](../bugs/consensus/narrow-leader-little-wider.md) carry 110 KB/s and not 150, and 5.7 s [after a quiet spell](../bugs/consensus/slow-clocks-and-old-log.md). | The same story, as a plain test. Both lines are back for the rest, each with an expected failure. |
| `backlog-gets-under-half` | It passes. | The same check, as a plain test |
| `longer-lossy-route` | Its model went with the old pacer. On whole links, its routes pass in all 30 draws at each of 4%, 7%, 10%, 15% and 3% with jitter. The worst wait is 0.69 s. | `TestALongerRouteIsNotThrottled` |
| `policer-costs-election` | It cannot run, since nothing tells a bad line any more. | The simulator's seeds on lines, of which some draw a policer. On real packets **no test of CI** has one, but for the script of `slow-after-policer`. |
| `outage-backlog`, `cut-off-region`, `detour-after-new-reach` | With the scripts' seeds and loads, the worst waits were 1.35, 1.17 and 1.83 s. | **Nothing holds them to 2 s,** since that needs idle cores. `TestBacklogsAndDetours` does so when it is run by hand. |
| `too-narrow-stall` | **It failed in one run of three:** two nodes logged that an entry had waited 2 s. No run had a stall. | The script and its line are back. |
| `short-backlog-shares-room` | **It is not fixed, and its check is rightly gone.** That demanded that a new write wait 300 ms behind a backlog, and the manual promises the opposite. | The new test has the same bounds on later writes, and one on the backlog's end. |

### Looser

| test | what had happened | now |
|---|---|---|
| `TestLeaderLeavesABadLineButNotACrowdedOne` | Its first half went with the rule. No test had a leader whose line alone is bad. | `TestALeadersBadLineHoldsNoWriteUp` has that on whole links. **[The system fails it](../bugs/links/leader-stays-on-bad-line.md) with 70% lost.** It demands the bound, and not a resignation. |
| The pacer's tests of shares and queues | Paths of 20 to 1,000 Mbit/s for 60 s had become at most 10 Mbit/s for 15 s. The wide path and the one beside a transfer were gone. The bad line lost 28% of 0.8 Mbit/s over 80 ms, and not 30% of 2 over 160. | `TestALinkKeepsItsShareAndAShortQueueForAMinute` has the old figures, and passes. |
| `TestALongerRouteIsNotThrottled`, and a joiner's longer route | Most draws ended after 2 s. A joiner's route no longer grew both ways. | Each has its 10 s again, and passes. |
| Three scripts that became `TestBacklogsAndDetours` | CI no longer ran them. It had failed if one broke any promise but those about time. | CI plays them again, by that rule. |
| `TestFullLinks` | It reads only the leaders' logs, and CI does not run it. | The old script runs beside it. |
| `TestWithOutboxes`, which is new | After a seed had failed, none drew a log that is full at 2,000 bytes. Later it no longer had to reach an old request that follows another. | It must reach that again. With the small log, 2 seeds of 600 fail, both by the time of a drain, whose limit allows only for processors. `TestOutboxesBesideAFullLog` has that log without the timed drain. **No test times new writes behind a backlog that fills the real 16 MiB,** which large records could do. |
| The seeds on lines, which are new | They had two strains, and failed. They now have one. | **Not restored.** With two, seed 3 of the first 60 has a write of 2.12 s. The line of `too-narrow-stall` now says so, and `trial-in-a-wide-moment` has the election that they found. |
| `TestABacklogLeavesAtOnce`, which is new | Its limit rose from 1.1 to 1.5 s before it was committed. | **Restored** where nothing is lost, and a far path of that kind is new. The far and lossy path takes 1.11 s. It gets 1.28 s, which is one round trip more for a packet that is sent again. |
| `TestAQueueThatOverflowsIsNotTakenForALongerRoute` | It is gone. | **Replaced.** Its path had no limit, grew longer and lost 20%, so it demanded the bug `longer-lossy-route`. It now has a real pipe that others overflow by as much, and the link gives way. On a pipe that they nearly fill [it does not](../bugs/links/no-way-for-a-standing-queue.md#a-voters-link). |
| `TestNewWritesPassABacklogThatStaysWithTheClient` | The flood must get 45% of the room, where it had to get 60%. | **Not restored,** since the backlog has the 45% of 0.3.0 again, and both cannot hold. Together they still need 90%. |

### As strict

| change | why |
|---|---|
| A plain `go test` skips long tests and most seeds. | `.ci/run` exports `TIDEWATER_TEST_ALL` before its first step, and every such skip and count gives way to it. Its steps and packages are the same. |
| The races of rivals, 1416d07f | It only adds checks. The old races draw the same random numbers, and the new one comes last. `checkLapsed` rightly leaves out events that the offer never allowed. Both tests passed in one run. |
| The simulator's admission, the outages' report, the checker's new kind of entry, `KillLeaderDuring`, and `withDevice` | No assertion changed. The last waits for its set-up to end. |
| The seeds set `ShowWork` to 11, a8fe4e8d. | No draw was added, and it keeps a rule within their reach. No seed has the real 96. |
| The store's model, and `TestADeletedRowLeavesNothingBehind` | Index rows now come only as postings of a row, so both make them that way. The seeds, lengths and assertions are the same. The model no longer adds an index row twice, or deletes one that is absent. |
| `limit-on-datagrams-alone` is a plain test. | It has the same rates and limit, and two more cases. It passes, on a modelled firewall. |
| Two stories of a bad line lose the hint `Lossy`. | The leader must now find out without it. |
| The pacer's tests of jumps, weather, trials and needless resends; the head start of strands; the waiting of joiners' links | Each looked inside a mechanism that is gone. No test in simulated time has strands now. |
| `intake`'s tests of a late verdict and of the window for old writes | They restate rules that were changed on purpose. The bounds on clients' waits are the same. |
| `new-issue-reads-every-move` | Its old case is a plain check, and the expected failure has moved to the next call. |

### The older looser tests

The review read each row of [their table](fault-tests-reviewed.md#where-the-looser-tests-stand) against its test or its bug's page.

| row | verdict |
|---|---|
| 6ed923d | Right. The story has its 3 s, and passes. |
| d6e99a5 | Right. The manual promises that a change finishes, and gives no 12 s. |
| 25e59cd and 943927e, the greeting, the paused rotation, and the rule for a state to come | Right. Each old form demands a halt, a live key or a wrong answer. |
| e227854 | Right. Remnants are now only read from old archives, and `TestAnOldCopyOfAnOldArchiveFileCostsNoLaterEntry` keeps the demand on entries. |
| 9d57b6d | **Only partly settled.** No system can save every write in 2 s on a pipe that carries a fraction of them. But the wait of an admitted write is judged only in the eased seeds above, and can still pass 2 s. |

### Three checks that the second record relaxed

[That record](record-after-the-outbox.md#findings) changed its driver after three failures. None hides a loss or a wrong answer, but each excuse is wider than the manual's.

| excuse | verdict |
|---|---|
| A client whose only node runs 0.3.0 may end as `unconfirmed`. | Right: the changelog's upgrade steps say so. They say it only of another member's node, and the driver excuses a member's own too. |
| A vote's `would-halt` is not replayed. | Right: the leader gives that answer, and the rules do not. But nothing took the check's place, so a leader that declined sound votes for a while would pass. |
| A retiring node is no guide. | Right for a node that has retired, though the manual said so only after the failure. **The driver excuses too much.** Three kinds of node count only while they are in the working majority, when no detour is needed: one that is to retire, from before that is proposed; an observer, which never is; and every node in an upgrade. So the record does not show that their detours keep the bound. |

The next record's driver narrows those excuses. The review read its other changes after a failed run, and each is right: a conflict from one node counts if the ledger has the rival that it names,
a feed must hold a bill that is offered to its member, and `offer-lapsed` and `other-approval` may be "not now". The manual had left that case out of a feed, and now has it.

## A second reading of the repairs

A fifth model, which wrote none of them, read the three reviewers' own repairs and the changes to fault tests up to 41d0420e. Where it could, it took a defence out of the product and ran the test.
Its runs shared 16 cores, at a load average of 4 to 60 on 32.

| change | verdict | evidence |
|---|---|---|
| No second node masks an answer, 51382ada | Stricter | With `n4` skipping its read barrier, the short form of `each` breaks `fresh-reads`. |
| Version 3 in the simulator and `denial-holds`, 51382ada; `decay`, 861ea592; real joiners, 35d39336 | Stricter | By reading. Each only adds a case or a check. |
| Random filler, no detour for the client of a lagging node, and the bounds on a backlog: dedfb0db, 39ba98db | Stricter than what each replaced | By reading. The flood repeats 64 random values, 4 MB in all, which is more than a bundle holds. |
| The handshakes at a paused node, 4a953816 | As strict as in 0.3.0 | The limit is one again. It and the two new tests pass. |
| The links' tests, the bad line and the full log, 9cde40ab; the rest of two waits, 0f266bf3 | Stricter than what each replaced | By reading. The older story of slow clocks keeps its steps. |
| `TestBacklogsAndDetours` in CI, 9cde40ab | As strict as the three scripts | It excuses the same three promises. Like them, it fails nothing if a run ends in an error, and CI's log no longer says when that has happened. |
| The liar's wrapper, adcb34cd | As strict | Every frame still passes the same plot. |
| Short runs, cb0891d1 | As strict in CI | `TIDEWATER_TEST_ALL` overrides each new skip. A plain `go test` loses `amnesia` and some other long tests. |
| The client's new tests, a1a4d3f4 | Stricter | The older test only has its set-up moved. Each of the four fixes was taken out in turn, and its test failed. |
| The wait before the first bundle is spoiled, 41d0420e | As strict | It comes before the fault, and the test still demands the loss. |
| `turncoat`, 169cf994 | **Too weak, and strengthened** | See below. |

**`turncoat` passed with both rules of elections taken out.** One rule is that a voter refuses a candidate whose log is behind its own, and the other is that the winner's log must cover the voters' marks.
There were two causes. The voter with the writes reached the liar as soon as it reached those behind, so it could win by itself. And when a voter behind was made to win, no fork followed, since
the honest voter knew the writes to be committed and refused the winner's entries. The scenario did fail, with a fork, when half of the voters counted as a majority.

The voter with the writes now meets those behind a second before it meets the liar, and the run fails if one of them leads. The old steps follow unchanged.

| taken out | old `turncoat` | new `turncoat` |
|---|---|---|
| nothing | passes | passes |
| the comparison of logs | passes | passes, since the marks suffice |
| the marks | passes | passes, since the honest voter refuses its vote |
| both | **passes** | fails |

So only the simulator holds the marks by themselves: six of its tests of liars fail without them. The first form of the new check was wrong, and failed the sound product at seed 2 in the two rounds in which the liar led.
Such a liar feeds those behind for half a second before it resigns, so in the round that was traced the winner had all 2,333 entries. The check now applies only if their logs are in fact short, and those rounds remain weak.
It then passed that seed, two rounds with 12 voters at 500 writes/s, and three runs under the race detector. The next reading checked this repair.

## The last changes before the release

A sixth model, which wrote none of them, read every change to a fault test from 41d0420e to 22a1e662. The verdicts rest on reading unless they name a run.

| change | verdict | evidence |
|---|---|---|
| `turncoat`, 25568760 | Stricter | It keeps every fault and every check, and adds one. Two of its steps change places, so the voters behind get their chance first. The new check is left out without a word if one of them does not answer. It was run again, and passed as it is, and failed with both rules of elections taken out. |
| The wait for a base before the first bundle is spoiled, e9fb71b8 | As strict | It adds a wait and 1,200 writes, all before the fault. They only make sure that no node still has the bundle in memory, and the tests demand the same afterwards. |
| Two lanes under the race detector, 0e087a4d | As strict | One lane runs a pattern and the other skips it. With a small test of the same shape, each subtest ran exactly once. Limits, loads and seeds are the same, on half the cores. |
| Shorter plain runs: 7be0bc63, abc75522, 7f9c1b63 | As strict in CI | `TIDEWATER_TEST_ALL` overrides each new skip. A plain `go test` loses `blackout`, `turncoat` and the test of a longer route. |
| Renames: 2494925d, e160639b, 7f90e3ac, 519b0192 | As strict | Only names differ, word by word. |
| The patterns of planted bugs, in those and in d329581a and fd1fa28c | As strict | Each plants the same bug in the renamed code. The planted bugs were not played again. |
| New stories of a laggard and of relays: 7391f6fd, c13ebee8, 7bd519d5 | Stricter | They only add cases. The story of a tardy relay had its pauses changed after its first draft failed. Its author found 1.04 crossings in that draft both with and without the new rule, and kept the limit of 1. |
| `TestLeadersNeighboursShareOneCopy`, 7bd519d5 | **Narrower** | Both limits are the same, but it now runs in a surge, since the leader otherwise sends each neighbour a copy on purpose. A new story demands that. Nothing showed that they share again after a crowded link, so the reader added a story with the old load and limit on copies. It fails without that rule. **No test covers the other sign of a full line, that all neighbours answer late.** |
| Planted bugs meet the quickest tests first, 86e0e37b | As strict, but for one bug | The last stage is still the whole run. `settled-by-later-term` must now be caught by its package's tests, and no longer on real nodes, where another defence hides it. |
| A slow leader, d311116e; a fence's expiry, 3e6a6fee | Stricter | They only add cases. |
| A node that takes over a bucket may have written 0 or 6 bytes, 22a1e662 | As strict about packs | Any pack is larger, and a missing figure fails. The test no longer shows that the node writes its owner's name there. |

Ten scripts that showed bugs of 0.3.0 could no longer set their cases up, and were adapted. They are not part of this repository.

| scripts | verdict |
|---|---|
| Five follow a changed type, flag or version of the rules. | As strict. No check differs. |
| Three spoil a bundle inside a pack, where they had spoiled a file of entries. | As strict. They flip one bit of the same bundle, and demand the same gaps. |
| One had passed at once if the manual lacked a certain sentence. | Stricter, since it now always runs. |
| One cuts the index off at least seven packs, where it had removed index files. | As strict in its count and its time limit. It spares the short packs at the end, whose names change. |
