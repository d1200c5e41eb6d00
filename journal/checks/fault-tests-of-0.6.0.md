# The fault tests of 0.6.0

A model that did not write the changes judged them. It compared a6714cb3 with 01f8fcb3 (0.5.0), and asked of each changed or deleted fault test whether what replaces it is as strict.
The verdicts rest on reading, except under "What was run".

## Wrong verdicts that version 5 does not give

The reading found two such stories. Both were then fixed in part, and `sim/against_version5_test.go` tells them under both versions.

| story | version 5 | version 6, as found | now |
|---|---|---|---|
| After a real outage of 5 hours, writes go on with right dates. The voters' clocks then fall back, and a signer that is as slow uses a deadline within the outage. | passed | open, even against three right members | undecided beside two right members, and **still open** with fewer |
| The voters and a signer start a year fast, and the signer uses a deadline that is months away. | no write for 25 minutes | passed, even against one right member | undecided beside one right member, and **still passed** with none |

What is left are expected failures of the limit `signer-and-voters-wrong-together`. So it is not yet true that version 6 gets every verdict right that 0.5.0 does.
[The limit's argument](../decisions/voters-clocks.md#the-limit) holds only if right clocks may never wait. The year's story has a fix that costs time only, which is the wait that 0.5.0 had.

A grid of 315 stories compared the versions. It had 3 or 4 voters, any number of them wrong, and a signer as wrong as they. Their clocks were 5 hours fast or slow, or a year fast, from a start or by a jump, beside five choices of members.
Version 6 alone was wrong in 12 before the fixes and in 8 after them, all a year fast. Version 5 alone was wrong in 19, and both in 96. Under version 5 the verdict was read from ledger time after a write. The grid has no fall after an outage.

The story of two right members against all other clocks stays under both versions, and has a twin on real nodes.

## Restored

| test | how it had become looser | now |
|---|---|---|
| Every story that calls `expectLedgerTime` | Under version 6 it no longer checked the write's date. | It checks both. Three stories with a fast majority keep to ledger time, since version 6 dates their writes hours ahead by design. |
| Eight stories of fast voters or gateways | They checked that a write moves no ledger time. During a hold no write does, whatever the members say. | A fast signer also asks about a deadline, which must stay undecided. |
| `TestAClaimedCommitPoint…`, `TestALeaderThatHasStayedUp…`, `TestSlowOwnersThatAreAMinority…`, and the even set of `TestOneSlowClockInABareMajorityBackdatesNothing…` | They ran only under version 5. | They run under both. Where a hold lets ledger time lag, they check the verdict instead. |
| The tests of bad lines and strains | They had moved to version 5, and their twins under version 6 excused any seed. | They run under the newest version again, with their seeds and limits, but for the three runs below. |

## Still looser

| test | how | judgement |
|---|---|---|
| Three runs on bad lines | Under version 6 seed 4 waits 2.37 s at 28% loss, and 6.03 s at 70% one way, where the ceiling was 3 s. Seed 9 waits 2.65 s on a narrow line. Each is now an expected failure with a ceiling just above its wait. | The system was not fixed. The excuses name their seeds, and cannot be narrower. |
| Fixed seeds, as in `sim/hard_test.go` | A clock entry shifts every draw, so a seed may miss the path for which it was kept. | One now also runs under version 5. The others were not checked. |
| The other stories that moved to version 5 | Under version 6 they fail on what it changes by design, or show no old bug any more. | Their twins in `verdicts_test.go` and `state/clocks_test.go` check verdicts, but allow fast dates beside right members, and "not now" where 0.5.0 decided. `TestNoNodeTellsOfALeapThatMayNotCome` has no twin: nodes now tell clients a time that is a year ahead. |
| `TestTwoRecoveriesInARow` | A feed may be told to undo from before the base's end, by half of the lost stretch. | Needed. A profile thins its roots past 256, which can cost about a third of that stretch. Undoing too little still fails, and so do books that differ from the ledger. In one run all six answers were exact. |
| The drills of `faults/disaster` | Writers make only the writes that a test waits for, and 600 more. | A long step, such as an export, may end without load. A kill still meets writes. No check changed. |
| The judge's excuse for `clocks-disagree` | Such a denial passes within 2 s of a `wrong-start` fault. | No old scenario has that fault, and a planted denial without it is caught. During the fault it does not check that the event has a deadline. |
| The judge's dates | They may fall while the log says that time is held, and be ahead in a run with `wrong-start`. | Needed. The judge believes the log's word that there is a hold. |
| `TestWithStrays` | It is new, and got an excuse after four seeds failed. | The excuse needs a log with no clock entry and a fence that outran ledger time, and has a ceiling on its count. Nobody has shown that 0.5.0 fails those stories, and one seed was not traced. |
| `call-cancelled-before-version-5` | The expected failure asked the rules, and the new test asks the SDK. | A program that builds its own write is not stopped. The leader now stops it, and the test asks both. |
| Scripts `rcv8-lost-pack-strands-earlier-packs`, `op8-feed-past-loss-never-agrees`, `rcv8-replaced-orders-tail-spoils-bucket` and `cli8-list-feed-refused-after-recovery` | Their replacements start no real nodes. | CI now runs those, and never ran the scripts. |
| `TestADeadlineWithinAGap…`, which is new | After fast voters are set right, it accepts "undecided" while two members stay fast. | Needed for the first fix above. It demands "open" once they are set. |
| `trade`'s exhaustive explorer | It keeps to version 5. | Version 6 has only random laws and stories. |

## As strict, or stricter

| tests | why |
|---|---|
| The plan of CI | It runs all that `.ci/run` ran. Every package that had the race detector still has it, and more scripts run. Each job has its own cores, but a script gets 2 for 4, and a network 2 or 3 for 4. |
| `faults/late_test.go` | Each row has its script's scenario, seed, voters, load, length and map, and a new ceiling on the wait. The script of the election had the same run as `narrow-without-datagrams`, whose row now judges both. The three rows that CI leaves out were left out before. |
| `TestSeedsWithARecovery` | Pools with a hole now go on. A disk that must be given up is excused once, and a second plan must then keep all. The seeds of the two deleted scripts pass, though their draws have shifted. |
| `real-buckets`, `only-buckets`, and the tests with `shared_for_tests` | The faults and seeds are the same. The excuse for repeats is left only where no voter is a keeper. |
| The tests of accounts and shared buckets | Their code is gone. The rule of keepers is checked for every choice of keepers among 3 to 9 voters. |
| Fences, strays and the model of order | They run under version 5 as before, and under version 6 with no excuse for a stray. |
| The liar's tails, elections and root entries; the laggard's snapshot | Expected failures became plain tests. The two scripts became one test on real nodes, with 30 s and no second try. |
| Repeats under a revoked key | They must be unknown, where "not now" was a known issue. |
| `TestADamagedLastWriteMustBeGivenUpByName` | The damage and the checks of the base are the same. It now demands `--give-up`. |
| `TestBucketsThat040FilledServeThisRelease` | The build passes for the release that the stored network has accepted. No check changed. |
| Damaged states | They spoil a byte or a page, since one bit is now mended. |
| Tests beside nodes or clients of 0.3.0 and 0.4.0 | Those are now refused, which the test of the floor demands. The upgrades under load and in every order run from 0.5.0. |

## What was run

- The 35 stories that had moved to version 5, under version 6, and the grid above.
- The stories of dates that were restored, and the seeds of bad lines and strains under version 6.
- `TestTwoRecoveriesInARow`, once.

No scenario of the fault suite, script, real bucket or job of CI was run.

## The later fixes

Another model that wrote none of them read the changes from 8be3195d to 2b012af8.

### Five seeds that were not a matter of rounding

Seeds 7002386, 7003089 and 7009970 of `TestSeedsWithWrongClocks`, and 7017467 and 7030707 of `TestSeeds`, failed at 8be3195d. All five still fail there with the checker's rounding corrected.
In each, a deadline that passed about 20 minutes ago is open, against two members with right clocks. At 2b012af8 the first two pass, for a cause that was not traced, and **the last three still fail**.
[A later reading](#the-three-seeds) traced those.

### Verdicts

| test | verdict |
|---|---|
| The rivals' `checkLapsed` | **It no longer triggered.** It looked at a racer's last answer, and under version 6 a racer repeats a lapsed write until another has won. The race now also runs under version 5, with the old check. Under both versions, no racer may be told of a lapse before it, and under version 6 none may be refused for it. |
| `TestAReaderWithinTheBaseWhoseProfileHasNoRootOfTheFork` | Stricter for a named fork, but **its old case had gone**. That is back as `TestAReaderOfAForkThatNobodyHasPooled`, an expected failure. |
| `TestASignerAndAllVotersFallBackTogether` | As strict. Its old case is now a plain test, `TestOneRightMemberKeepsADeadlinePassedWhenTheVotersFallBack`, and the excuse covers less. |
| `TestADeadlineWithinAGap…` | It demands "undecided" where one fast member used to leave "open". That gives up an answer for a time, as the fix must, and allows no wrong one. It still demands "open" once the clock is set. |
| The checker's rounding | As strict. It judges the deadline that the write has, which differs by under 1 ms. |
| The leap on real nodes, the offer's scenario and a line of `trade` | They demand "not now" for a refusal, and the write must still not be saved. The leap's expected failure is now a plain check. |
| Two tests of expiry that moved to version 5 | As strict there. Version 6 has no such refusal, which `TestAVoteThatTakesTimeBackUndoesNoRefusal` checks. |
| `TestCargoAgainstItsRivals` | Stricter. The double payment is forbidden, and an overtaken issuer must still end with the bill. |
| The judge's rule for `ToConfirmer` | Stricter, with a planted case. The loaded suite never makes that write. |
| `TestAPackThatEndsWithAWrite`, `TestAPlanReadsAPackWhoseFirstPageAloneIsDamaged` | Stricter. The base must keep one more write, and must still install. |
| `TestDisksOfBothSidesOfAForkAreRefused`, `TestASignerFindsThatTheBaseLiesOnAFork`, `TestARecoveryAfterTheVotersClocksWereFast` | Stricter. Each keeps its checks, and has one more. |

## The changes for a slow host, and the last fixes

A third model read 4790b0c6, a658bd3d, d677d9a3 and 1a8dd38c. It had written none of them.

| test | verdict |
|---|---|
| `TestGateway/stop_and_outage` | **It was looser, and is restored.** A write just after the nodes woke had 3 s, and had got a minute's wait before it. The product promises that time. Only the wait before the first write stays, and CI runs the test among its timed jobs. |
| The drills of `faults/disaster` | Looser in their sum, which may now be 20 minutes. Nothing promises how long a recovery takes, and that sum was mostly the test's own exports and audits. A step that hangs still fails within two minutes, and no check of an answer has changed. Kept. |
| `TestTwentyFiveVotersAndFiftyMembers` | As strict in what is promised: 25 voters fail over, and a receipt has 13 signers. A data race that needs over 13 voters would now be missed. The raced run failed for a real weakness, [starved links](../decisions/ci-on-a-slow-host.md), which no test of 25 voters now shows. Kept, and not run. |
| `TestANodeThatTookItsSnapshot…` | As strict. It holds the setting that it needs, and keeps every check. |
| `TestAPageEndsOnce…` | As strict. It asks the same of the one page that is sure to replay. Its ten minutes bound nothing that is promised. |
| `TestAListOfLargeDrawings…` | As strict for the list. It no longer shows that one call of 1,000 large presentations ends in time, which it did only by the way. |
| The rivals' `checkLapsed` | Stricter. Version 5 has the old check, and both versions check the first answer of "lapsed". |
| `TestAReaderOfAForkThatNobodyHasPooled`, `TestAPackThatEndsWithinARequest` | Each fails for its own symptom alone. The second also demands that the plan lists the loss. |
| Numbers in the simulator and the state's harness | As strict. The number is 0 until a vote takes time back, so no other run changes. A request from before the vote is tested in `leap_test.go`, where an expected failure became a plain check. |

**The fix of 1a8dd38c** is sound among honest nodes: a client numbers each request once its node tells a settled time. But only a guard signs its number, so a dishonest node can give an expired copy a new one. The manual said that no such request is saved, and now says what the leader does.

### The three seeds

The earlier reading took all voters for slow from the start. In fact **one voter of three** was 5 hours slow, and the first clock entry had only two readings. So `low` and the dates were slow, and `high` was right. Later half of the voters fell back.

| story, with two right members | 0.5.0, by its own simulator | now |
|---|---|---|
| All voters are slow from the founding. | wrong | wrong |
| One of a bare majority is slow, and the other falls back. | wrong | wrong |
| The same, but the third voter's clock had been heard. | right | [fixed](../bugs/consensus/fall-back-before-a-clock-entry.md), unless the leader has restarted since |

The first two are within [the limit](../decisions/voters-clocks.md#the-limit), so the checker demanded more than is promised. It now lets a deadline be open against two right members only if the log's dates have never reached it, and no half of the voters is over 6 minutes behind those dates.
Its other checks still hold such a verdict to a slow signer and half of the voters. The three seeds pass. With the members' disputes planted out, seed 453 of `TestSeedsWithWrongClocks` still fails. It is the only one of the first 500 that the old checker caught.
The 150 seeds of a usual run miss that bug, so the stories of `against_version5_test.go` must catch it. The exception also covers the third story, which has its own test.

## The changes for paths, returns and growth

A fourth model, which had written none of them, read these changes up to 6253457c. It also ran the old text of four stories on the new code, and all four fail there.

| test | verdict |
|---|---|
| `mixed`, and all that plays it or draws from the catalog: `each`, `newborn`, the upgrades, and the late cases `slow-links` and `backlog-beside-wiped-nodes` | **Their workload had changed, and is restored.** A 17th kind, `creep`, had shifted every seed's faults, and a `return` took the place of later rounds. The catalog and `mixed` are as at 8be3195d. The new `mixed-paths` has both faults and the shifted draws, and CI plays it too. |
| `TestLeaderDoesNotTakeACrowdedPathForSlowLinks`, `TestBurstOverColdLongLinksCausesNoElection` | **Looser, and mended as far as the new rule allows.** Nothing played their old delays any more, in which only the leader's paths are slow. Those now cost the leader its place by design, so "no election" cannot come back. `TestALeaderWhosePathsAloneAreCrowdedOrCold…` plays them, and allows one election and no stall of 2 s. |
| "leader's messages queue" | As strict. It has the same delay and limit, and an exact count of elections. Its twin keeps the old demand for overload. |
| The story of voters that gave way | As strict in its result and its 4 s. It no longer shows a handover without a campaign, which the product has given up for slow links. |
| `TestALeaderThatHasStayedUp…` | As strict for what it names, and the load runs as before until n1 is elected. Without that election, one of its four runs now leaps 5 hours, under version 5. We take that for a returned voter's win, which `clocks-under-version-5` covers, but did not trace it. |
| The large batch on a narrow link | Stricter. No second copy is allowed while the link reports a queue, and a lost verdict must still be noticed. |
| Bad lines, strains, the largest request, the busy node, and the scripts of `path8` and `lead4` | Stricter. Their excuses are gone, and their seeds and limits stay. |
| `TestSessionNeverGoesBackward` | As strict. A probe has no key, and so reads nothing. |
| The store's tests with five open tables | As strict. The models' old seeds keep the default, and with it their views across a restart. The tests of crashes and damage now also reopen tables. |

`mixed`, `mixed-paths` and `newborn` each passed one run of the short form. The two late cases and the upgrades were not run.
The new late case `late-under-creep` ran once, on three cores that it shared with builds: 173 writes waited up to 2.54 s, and no other promise broke. CI does not play it.

## The count of resets, the stored time, and the upgraded retiree

A fifth model, which had written none of them, read 956f8f24, 8b3c5486, 7170a995, 62cf9388, 596a2777 and cbe4fd48. It ran no scenario of the fault suite.

| test | verdict |
|---|---|
| `mixed` and the catalog | Restored. They draw as at 8be3195d, from the same kinds in the same order. |
| `revivedCopy`, `hearRightClocksAndSignNone` | As strict. Their steps and checks are the same. |
| The two expected failures that became plain checks | Stricter. One tries three kinds of request and a forged count. The other demands "undecided", where it only forbade "open". |
| The simulator's `askVerdict` | As strict. It signs the count as a client must, and a count of 0 changes no byte. It takes the count from the leader, so it does not test how the SDK learns it. |
| `TestACopyThatHasExpiredStaysSo…` | As strict in its text. But either of two rules now satisfied its first check, so it now demands that the leader cuts the request short, for an old number and for an old count. |
| The upgraded retiree | **Looser in time, and stricter in safety.** The promise was narrowed with it: beside a majority of 0.5.0, the retiree now waits for upgrades. The check uses the product's own "half", demands that reason alone, and makes an early `safe_to_stop` an incident. Each upgrade ends under the old check. Kept, since the wait costs no write and the changelog states it. |

**As changes of format,** the two fixes had two faults, which are mended.

- [The web verifier refused the new flag](../bugs/audit/verifier-lacks-resets.md).
- A frame or base whose stored time was 0 had two encodings. No node writes one, but `FuzzParsers` forbids it.

Frames and the base have one parser of the field, behind their checksums, and packs keep extras as plain bytes. The stored ledgers of all releases open whole.
The time outlives damage to any one file (`TestATimeThatWasHeard…`). A node syncs it once after an outage, and no more in six minutes of a hold or of idleness (`TestAHoldOrAnIdleLedger…`). By the code, it is synced each 30 s while the log's dates trail by over 5 minutes, and no message waits for that.

One fast voter stores no time, even in a bare majority (`TestOneFastVoterLeavesNoTime…`). Half of the voters can, and neither a restart nor a vote clears it, as with the log's own peak. Two fast members can then dispute deadlines until their clocks are set.
A node that is catching up weighs the voters of its own log's end, so half of an earlier set may do. That was read, and not tested.

## A reading of the whole difference from 0.5.0

A model that wrote none of it read the changed lines of the fault suite and the known issues' scripts, and ran nothing. It found these, which the verdicts above leave out. Three have been mended since.

| test | what is looser |
|---|---|
| `slow-near-node-after-outage` | CI excused 3 s, where it had demanded 2. **Mended:** the client is fixed, and CI demands 2 s again. |
| `destroyDuringATransition` | It awaits n6 as well as n1, so a lagging n6 is never played. **Mended:** a second test awaits only n1, as before. It pauses n6 first, and demands that n6's log lacks the transition. |
| Two scenarios with a credit that has expired | They expect "not now", where they expected a refusal. |
| The script of migrated files | It stops all nodes, where it restarted them in turn. **Mended:** it restarts them in turn again, n1 last, and demands readiness within 30 s of each step. After the first two steps it demands that only of the majority, since 0.3.0 and 0.6.0 do not link. |

Version 6's further steps in the office shift each seed's draws.

### Five scripts

A model that wrote neither the scripts nor their replacements read both, and ran the Go tests among them. None needs restoring. CI ran only the fourth script, and runs all the replacements.

| script | what covers its case | verdict |
|---|---|---|
| `damaged-new-voters-stay-closed` | `TestDamagedNewVotersLearnFromASoundOne…`, on real nodes | Covered. A majority must be ready, which takes a damaged voter, and one on a release that was never accepted must wait. The cards are this release's and the nodes run a relabelled build, where the script had 0.4.0 make the cards. It has 3 voters for 4, and a minute or two for 40 s, but the bug was a halt. |
| `rcv8-vouch-takes-replaced-disk` | `TestNobodyCanVouchForADisk…`, on real nodes | As strict. It has the same steps, and demands the same refusal, for "old copy". |
| `op8-audit-claims-lost-range` | `TestStatesLostPastALossMendFromASnapshotInABucket`, with a real bucket | As strict. It demands an empty list of lost ranges, from which the sentence is printed, and fails with the fix taken out. `loss_process_test.go` has the script's control. |
| `dev6-refused-presentation-saved-after-upgrade` | The script itself, under `fixed/` | It was moved, and now must hold. It upgrades with a pause, as 0.4.0 must. The repeat may fail in any way, but a marked one must then be saved. |
| `rcv5-void-disk-with-other-voters-passes` | `TestASecondRecoveryPassesOverADisk…` on real nodes, and `TestNoBaseComesFromADisk…` | Stricter in its checks: every receipt is held to the audited ledger, where the script checked eleven. The disk's first pack is moved away by hand, and not by a bucket. The second test has the script's `--short` case. |

## Cursors' marks, the closed cases, and the last work on speed

A model that wrote none of it read every existing test and script that changed after a2e02b23. It ran the older forms of the first two below on the newer code, and no scenario of the fault suite.

| test | verdict |
|---|---|
| `TestVoidEventsCountBeforeTheyAreMarked` | **Its workload was changed to keep it passing.** In 0.5.0's form the reader is now told to undo from 1, and not from 4. That is safe, and less exact. `TestVoidEventsOfOnePage…` plays the old steps again, and allows that. |
| `TestNodesThatAreShortOfTimeBlameNoLine` | **Looser than in 0.5.0, by design.** A starved leader on a far too narrow line now loses its place. The new half fails if excuses are ignored. `TestALeaderThatIsShortOfTimeOnAFarTooNarrowLine…` plays the old steps again, and demands exactly one election more. |
| Four tests in `cursor_advice_test.go`, whose cursors lost their roots | As strict for cursors of 0.5.0. **But nothing then played a named fork with roots,** which hid [a wrong answer](../bugs/recovery/reader-of-dropped-fork-misled.md). That is fixed and tested. |
| `TestLeaderGoesByItsLinksToAMajority` | Its first check allows more room than a wide lane has, as the product now does. It still shows that a narrow minority takes none, and a new story demands that a full lane leaves none. |
| `destroyDuringATransition`, `loseFirstEntries` | As strict. The first gains a variant. The second pauses only while it does the damage. |
| The script of migrated files | Closer to 0.5.0's, and still looser at its first two steps, as stated above. |
| `TestAPackThatEndsWithinARequest` | Its replacement is stricter. It has the same history and excess, and demands the plan's words. |
| The liars of `join` | As strict. The old ones now serve only the old request, and nine more serve the new one. The pacer's weights follow its new rule. |
| The deposed leader, the printed repeat, the shapes of delay | The first two are stricter. The third draws in the same order. |
| The disasters' offices | As strict. Their pattern takes the longer cursor. |
| Sealed rules and scenarios | Five refusals became "not now", with the product. Each still demands that nothing is saved. |
| Scripts and web tests that gained `--clear` | They found the same ledgers as before. So most fault tests do not run on the kind of ledger that is now the default. |

| line that left the known issues | verdict |
|---|---|
| `slow-near-node-after-outage` | Closed by the same script, less its excuse. |
| `slow-after-a-liar` | Closed by the same run, with no excuse, and CI's pattern still selects it. The last fix was timed only on three busy cores. Its predecessor passed there and failed on eight idle ones, so CI has the last word. |
| `fork-that-nobody-pools` | Closed for cursors with roots, after the fix above. The rest is a true limit, [a little wider than was stated](../bugs/recovery/reader-of-dropped-fork-misled.md#a-second-reading). |
| `request-cut-by-a-packs-end` | Closed for buckets and receipts. The argument for the rest holds. |
| `slow-leader-and-firewall` | **Only part of it is a limit.** [The rest is still a bug](../bugs/client/new-connection-on-a-slow-path.md#a-second-reading). |
| The three gaps of sealing | Each has a new test in `sealed_stale_test.go`, where it had none. |
| `rec4-route-cut-strands-own-node`, narrowed | Only a sum of timers and a test on fake nodes show the narrowing. |

It also read these changes for wrong answers and lost data, and found none: second opinions and rivals, the desk's news, the memtable's order, merges, the row cache and its warming, the short cuts of the lists, the queued hashes, packed history, the sync of a volume, picks and the lookout.
No power cut has tested the sync of a volume.

## The wait for outboxes, and the last fixes

A model that wrote none of it read all that changed under `internal/lab` from 40db8a6f to 242cec69. It ran no scenario of the fault suite.

| test | verdict |
|---|---|
| The simulator's wait for outboxes (2c72bbad) | **As strict within the promise.** The old wait fails seed 9013158 while no majority of the new set is up, so it demanded more than is promised. The new one draws nothing more unless a majority goes, and then still demands that calls end. With a leader that waits for no joiner, the old and the new wait each fail 18 of 120 seeds, by the same properties. None of 200 usual seeds takes the new path. |
| Its limit of 500 ms | It counts from the end of the faults, so a joiner that died earlier gets that much more. It is about twice the product's window. A leader that asks only whether a joiner had once caught up, and not whether it lives, passed 250 seeds of both tests under the old wait and the new. |
| `TestARecoveryRevivesNoStolenSeedAndNoClearNumbers` | Stricter. It keeps its three nodes, steps and checks, and its expected failure became a demand. It fails if the check of an absence is taken out, and if an issue may use a revived seed. |
| `compareStates` in `open_test.go` | As strict for bills. It counts only those among bank3's held rows, where it counted all. A stray row of another kind would now pass that count, but every row must still equal a replay's. |
| `TestWhatWaitedInARecoveredNetwork…` | As strict. Only the new network of 0.6.0 skips the upgrade, which it does not need. |
| `story.sh` | It founds the same clear ledger, and only gains steps. The earlier stored ledgers are unchanged. |
| `TestOffersAndPaper`, `TestARivalFindsNoPlantedText…` | Stricter. They only gain steps and words. |
| `sim/shapes_test.go` | It only gains tests, which were read and not run. Its new expected failure has one seed, and a ceiling of 10 s. |
| The benchmark's `draw` | The same workload: it makes the same draws in the same order, and formats outside the lock. Waits for the collector under that lock no longer count, so figures from before and after it are not quite comparable. |

**[The argument that the system cannot do better](../bugs/lab/progress-demanded-without-a-majority.md) holds.** The window is as it says, by the code. Taking a signed transition back is unsafe for the reason given.
The page weighs only two changes, but no other would help. In any protocol there is a last step after which the old set may not commit alone, and the joiners can die unseen just before it.

## Slow relays, trials, and the cursor of a replaced recovery

A model that wrote neither read b6cd3d93 and 37b96fe6, and found no fault. Neither changes an existing test. It ran their three new stories once, which passed, and no scenario of the fault suite.

| change | verdict |
|---|---|
| The choice of relays | It can cost only time. A follower that owes its first answer, or whose first answer was late, is no relay until a quick one comes. If none qualifies, each gets its own copy. An answer that took exactly 0 counts as none, which is as harmless. |
| Followers' trials | Passing still takes a quorum in the same time. For seconds after a slow link, ballast may also go to the leader's neighbours, over the way that is full. |
| The cursor | Right. The parser refuses a base with no checkpoint, so a base with a size has one. Without a base only the reader's marks are searched, and they alone say from where to undo. |
