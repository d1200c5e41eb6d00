# Ledger time and the last changes to the write path, tested

A model that had not written the code tested commit 9dae9a03. It found four bugs of ledger time, and no lost write or fork.

## Method

It read the changes to ledger time, links, lookups, detours, fetches, replies and recalls since ba674ce0. It ran unchanged programs as separate processes on ten cores, each with its own wall clock. An earlier tester's driver recorded clients' calls under faults, and checked them against the promises.

## What ran and held

| run | result |
|---|---|
| 6 voters in three regions, with kills, wipes, reset links and 5 changes of voters | 49,754 calls had no wrong answer. Writes waited up to 1.6 s. |
| 5 voters, two of them on 0.4.0, with broken links and wrong clocks | 38,649 calls had no wrong answer. Writes waited up to 1.8 s. |
| 12 voters, 120 one-node clients and 15 elections | 33,490 calls passed every check. No call waited over 0.9 s. |
| 10,000 writes/s with repeats, slow history and a starved, lagging follower | New writes waited up to 0.4 s. Nodes took up to 460 MB. The leader with slow reads lost the lead once. |
| Crossed dials | Writes waited up to 0.4 s. |
| A silent first nameserver | A command took 0.5 s. |
| 300 ms of lost packets at 8,000 writes/s between regions | Writes waited up to 1.8 s. |

Waits count only time with a majority up. In the first two runs, faults overlapped, and 11 reads took 2.0 to 2.7 s.

## Finds

Each repeated, and held with its trigger left out.

1. `path6-undone-jump-leaps-time` is new with 78bdd98c. Of three voters, one restarts while all clocks are five hours ahead, and another is down. Ledger time leaps for good, though the jump is undone in seconds. One fast voter and past commands of two fast members do the same. The members' clocks now bear out the later of two voters, against the ledger's own pace.
2. `path6-two-slow-gateways-revive-offer`: after an outage, two slow gateways that reach every node outweigh 12 right voters, and ten right members at their own nodes. An offer that lapsed three hours ago is taken. The median of the nodes' medians counts a member once for each node. 0.4.0 has this too.
3. `path6-one-gateway-outweighs-members` has the same cause, and is in 0.4.0 too. When all voters start fast, one fast gateway cancels eleven right members, and ledger time leaps.
4. `path6-fast-gateway-silences-members`: one gateway that is 3 s fast undoes the fix of `slow-voter-backdates-odd-set`, although enough members are connected.

A ping that carried its owner's own clock should mend the last three.

## Changed tests

These were judged by reading. None is weaker.

| test | verdict |
|---|---|
| `TestANetworkThatWasOffForAMonthResumes` | As strict. Only the bug's name changed. |
| `TestSuchVotersTakeATailThatFollowsAQuietSpellInTime` | Stricter. A new test keeps the open case. |
| `TestMembersThatAllReachOneFollowerHoldLedgerTime` | Stricter. |
| `TestOneSlowClockInABareMajorityBackdatesNothingAfterAPowerCut` | Stricter. |
| `TestOneMembersFastVoterAndClientMoveNoLedgerTime` | As strict. It now spells out both clocks. |
| `TestNoOneMemberHoldsAnothersNodeBack` | As strict. |
| `TestTheEndOfASpareLinkHasWritesSentAgain` | Stricter. |
| `TestAClientBeyondACutRouteFindsADetourInTime` | Stricter, with the same workload. |
| `TestAWriteThatCrawlsToTheLeaderIsSentAgainAtTheNearNode` | Stricter. |
| `TestALeaderReadsForAReturningFollowerOneFetchAtATime` | Stricter. |
| `TestNoMessageOfHistoryHasVeryManyEntries` | Stricter. |
| `TestANewWritesReceiptDoesNotWaitForTheReviewOfARepeat` | Stricter. |
| `TestOnlyARefusalCoversACopyThatHadNoVerdict`, and `review_test.go` | As strict. A review now has 1 s in place of an hour, which a starved machine could miss. |
| The set-up in `repeats_test.go` | As strict. |
| The script `first-nameserver-down` | As strict. It only moved to the fixed bugs. |

The simulator hands each node a ready-made median, so its stories cannot show finds 2 to 4. Changed tests of recovery, storage, devices and trade have no verdict here.

## Leads with no time

- At 8,000 writes/s, the clients' two near nodes of six were paused for 450 ms in every 700. Writes waited 2.4 to 3.5 s in four runs, one with the client from before e8b31451. The cores were busy, so this may be `slow-links`. At 5,000 writes/s the bound held.
- A cut route held writes for 2.1 to 3.2 s if packets had been lost seconds before, and 1.6 s otherwise. That looks like `far-connection-crawls`.
- With 30% loss between clients and their near nodes only, writes waited 5.2 s in one run. The clients kept using those nodes.
- By the code, a repeat of a saved write gets "busy" if its review starts late. Its caller might take that for "not saved".
- Idle root entries were only read. Nameservers that disagree, and 25,000 writes/s, were not tried.
