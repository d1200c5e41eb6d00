# Fault tests that had become easier

Eight changes to tests between 0.1.0 and 0.2.0 had no independent check. A model that wrote none of them judged each from its diff, and ran the strict forms.
The machine was crowded, and the runs had four cores. [Another model has checked the replacements](fault-tests-reviewed.md).

| change | less strict? | now |
|---|---|---|
| 981dd49: wait for the lead to reach the central region before a strain | Yes | Replaced |
| 8db1bfa: try an early strand until it joins | Yes, and it hid a fault | Restored, and the fault fixed |
| 943927e: a disk of unproven owner may vote before its stamp | Yes | The exception stays, and has checks of its own |
| 650ffa7: `impatient` at one follower, and with no regions | In part | Restored; it failed under the race detector, [which is fixed](../bugs/client/impatient-in-regions.md) |
| 776b202: the feed's tests | One of three edits | Restored |
| b7e32cf: scripts believe a jump of the clocks at once | Yes | Restored |
| 5198e33: no backlog weather | Not for the code that remained | New weather |
| 9d57b6d: no wait is judged on a far too narrow pipe | A gap from the start | Stalls are judged; that failed, [and is partly fixed](../bugs/links/too-narrow-stall.md) |

## 981dd49

The old test was wrong: it blamed the strain for a move of the lead that is intended. But the wait meant that no young leader, and none outside the centre, met a strain.

The strain now begins at once. A new term passes only if it is the very next, the old leader logged that it passed the lead to that node for its distance, and the map
confirms that the node is better placed. The whole strain is then repeated. In a run of `lossy` with three voters the lead moved so under loss, and both strains held.

## 8db1bfa

With one try the test failed 36 times in 200, on two busy cores. The commit blamed crossed dials, but in this test only one side can dial. Every failure had another cause:
the other side had found the link long first, and this side dropped a sound strand since it had too few pings of its own. It now also goes by the other side's word, as the link's other strands do.
The test with one try then passed 200 times in 200. The fault cost only a strand that had to be dialled again.

## 943927e

The old rule fails in `TestDisksOfUnprovenOwnersResumeOnTheBestLog` and in 50 of 150 seeds, and it is the rule that is wrong. If only one node has the best log, the others are confirmed only once they have it,
only a leader can bring it, and so they must vote first. But the exception excused any such vote, and a bad one showed only if its candidate won.

Each such vote is now held to what the stamp would vouch for: the node has voted for no other in that term, and the candidate holds every certified entry that the node has signed.
That held for 2,914 votes in 3,000 seeds. It catches the planted bug `unproven-votes-blind` in a script, though not in 600 seeds.

## 650ffa7

Holding the clients to one follower adds a case, but it also took away the case of clients that move on. Every second such round now plays both. (They first took turns, which a review found to halve the first case.) The loss of the regions was not explained.

With regions the short form held in 5 runs of 5, with waits of 1.0 to 1.3 s. Under the race detector it broke the bound in 5 of 7, by waits of 2.1 to 5.9 s, and without regions in 1 of 3.
The cause was not traced, and too few cores are part of it. So the short form has its regions except under the detector, and the script `impatient-in-regions` keeps that case as a known issue.

The commit's reason was to catch an entry node that says "not saved" of a doubtful batch. With the simulator's planted form of that bug, neither form caught it: 0 of 1 with regions, and 0 of 2 without.

## 776b202

Submitting one batch only makes sure of the shared signature that the test needs. Reading past the last write is stricter than reading to a certificate. But the slow page came only from the leader.
The old form was wrong to expect a follower to have committed the last write already. The test now makes sure that all have, and then asks any node, once.

## b7e32cf

Every script ran with a setting that no node has. They now run with the real one. Seven about wrong clocks run both ways, since the doubt of a jump would hide a fault in the median.
Five need clocks that have long been wrong, and say so. No script showed a bug. Half of the seeds always had the real setting.

## 5198e33

That weather made no backlog. It told the leader that there was one, for a feature that the commit removed, so it cannot be put back. `TestUnderBacklog` now hands each new leader 40 writes at once, in half of the
seeds between regions and in harsher weather. 1,000 seeds held.

## 9d57b6d

The pipe carries a fraction of the load, so most writes must wait, and the bound cannot be asked of each. But the round would have passed had nothing been saved at all.
Now no write may wait 2 s while no other is saved. In both runs made, of 5 voters at 1,000/s, nothing was saved for over 2 s: 2.02 and 2.20. It was not traced. `narrow` keeps the check, and the script `too-narrow-stall` plays that run as a known issue.
The short form never reaches this round. Nothing yet checks that a write which is admitted there is prompt.

## Fixes that rested on seeds

Each bug was planted again, and is in `planted_test.go`. Two of the three seeds no longer reach their bug.

| seed | does it still catch the bug? | the script that does |
|---|---|---|
| 30007115 | No | `TestLeaderStepsBackNoFurtherThanTheGenesisForAnUnheardFollower`, which is new |
| 30105974 | Yes | `TestTheFirstRealDateOfALedgerIsNoLeap`, which is new |
| 22000444 | No | `TestRegionOutlastsARelayThatHasLeftIt` |

The first script checks the cause, an append at position 0, and does not play the halt that followed. Seed 30009791, for the signature of an earlier term, had also ceased to reach its bug. It now has `TestSignatureThatALeaderHadYetToPassOnEndsWithItsTerm`.
