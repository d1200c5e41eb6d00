# Checking the promises from outside

The suite was written from the promises, apart from the system, whose code was
read only for formats, to plant bugs and to diagnose failures. [docs/testing.md](../../docs/testing.md#the-checks) has the checks, and this page the runs.

## Choices

**One ledger as the judge.** Checking receipts against each other in pairs is quadratic. Instead the
final ledger is hashed once with another Merkle library, and every root that anyone saw must be a prefix
of it. A record of 8 million writes took about two minutes and 5 GB to judge.

**Two checks of linearizability.** Porcupine cannot search a hot key with 100,000 writes pending in an
outage. So it gets registers that live for 4 s and are written by four sessions, and every read is also
checked in one sweep by the position that it carries. The sweep trusts reported positions, which the
`exact-reads` check ties to values; Porcupine trusts none.

**The 2 s bound was defined before the first run,** and has not moved since. The choice that matters is
"one and the same majority for 2 s". With "some majority at every instant", an adversary who always hits
the newest leader defeats any leader-based protocol. It is otherwise strict: a restarted node counts as
up once its port opens, the leader need not be among the healthy, and writes that piled up in an outage
must all commit within 2 s of its end.

**Power loss by undo.** Holding unsynced writes in memory would make every SIGKILL a power loss, and
lose the case where the page cache outlives the process. Writes go through instead, with an undo list,
and a power loss takes them back sector by sector.

**Planted bugs.** Beside the doctored records, three bugs were built into real nodes:

| planted | scenario | caught by |
|---|---|---|
| reads skip the barrier | `each`, 9 s | `fresh-reads` 108 times, `linearizable` on 6 registers |
| the log and the counter are not synced | `blackout`, one round | `saved-survives`, `roots-consistent`, `one-order`, `exact-reads`, `two-seconds`, `valid-writes-saved` |
| a wiped disk is trusted | `amnesia`, one round | the node that kept the writes stopped at the fork, which is an incident under `recovers`; the run was then ended by hand |

## Beyond bills and records

The first suite left credits, feeds, the gateway, the audit and flipped bits to tests that were written with the code. The runs
that had missed the bound were to be repeated with their seeds, so all of that came in as a flag, `--office`, and as new scenarios.
A flipped bit is not in the catalog of `mixed`, whose length shapes every seed's plan.

**Credits are judged by a second set of books,** written from the manual's tables. The clients do not try to be right: they race
on what they last knew, and about half of their events are denied. The books replay the ledger, and judge each denial again at the
position that it names. A check of the cap alone would pass a system that honours nothing.

**A flipped bit is aimed by content.** The SDK checks unfiltered entries against a certificate and asks another node, which would
hide a node that serves damage. So the driver finds a known entry's bytes in the archive, flips one bit, and asks that node for it
through a member's feed, which nothing verifies. The repair is proved by finding the sound bytes there again. For other files
the repair is only the node's word, and the right answers that it gives afterwards.

**Receipts ahead of the commit.** A distant client can finish a certificate before the leader does. Left alone, that window is half
a round trip, and a read's own round trip outlasts it. The scenario `ahead` holds it open for up to 2.5 s, and strikes inside it.
On a calm network with 80 ms between regions, 97% of the receipts from a distant leader came within 1.5 round trips.

| planted | run | caught by |
|---|---|---|
| an honour may pass the cap by one billionth | `each --office`, 15 s | `trade-rules`, `exact-reads` |
| the SDK's feed skips an entry when it changes nodes | `blackout --office`, 10 s | `feeds-whole`, 12 times |
| a gateway's stream resumes one event early | `calm --office`, 8 s | `feeds-whole`, 5 times |
| each gateway adds its own suffix to the idempotency key | `calm --office`, 3 s | `one-entry`, `only-sent`, `saved-survives`, `exact-reads` |
| the SDK forgets that a copy is in flight | `stranded`, 5 s | `refused-absent`, 3 times |
| reads do not wait for what a preview has shown | `ahead --regions 80ms`, 15 s | `fresh-reads` 32 times, `linearizable` once |
| a bundle's checksum is ignored when it is served | `rot`, 50 s at 2,000 writes/s | `feeds-whole` |

My first form of that last bug ignored the checksum everywhere. A run of 15 s at 500 writes/s did not catch it, presumably because a
ledger that small is still in the log and in memory. A longer one ended with a node that stopped in its replay, and no verdict.
So `rot` needs a ledger of some tens of thousands of entries, and its short form shows only that the scrub repairs.

## Bugs in the system

Each broke a bound on waiting. None lost a write, forked the ledger or gave a wrong answer.

**1. Admission took a longer round trip for a backlog.** Seeds 100 and 101: the leader's links turned lossy
or slow while five other voters were well connected. Commit went on, but only about 400 to 1,600 of 2,000
writes a second got through, and some waited 3.25 s. The queue judged lateness against the quickest recent
commit, which it remembered for 5 s or more. Admission now bounds unapplied writes instead, and a leader
whose own links turn slow resigns. The same seeds then gave 1.05 s and 1.09 s.

The first form of that resignation also fired with no fault, on a burst over cold links 180 ms long. Only
the run on separate machines showed it.

**2. A backlog cleared slowly, and not oldest first.** In three regions at 25,000 writes/s, an election took
0.75 s, but writes waited 2.45 s after a region was cut off, and 3.97 s after a blackout. I made three guesses.

| guess | what it was |
|---|---|
| Answers lag commit, since one duplicate holds its batch for a read barrier. | Right: 25,000 had committed when 6,500 were answered. A later root entry now serves as the barrier. |
| A new leader feeds a lagging follower one chunk each round trip. | Wrong. It lost one round trip on each, once. |
| "Busy" and back-off reorder writes. | Partly. The SDK's window fell to one request, and regrew by 12% a round trip. |

A restarted node also waited 500 ms for a confirmation that, after a blackout, nobody could give. With all
that fixed, region cuts stayed inside the bound, but for one with 13 voters in the last check: 2.15 s, for a reason
that I did not find. **The rest is not fixed either:** the writes that pile up while a
majority is down drain at the network's top rate, and with one signature each that can take more than 2 s.
No capacity is enough for an outage of any length, so it is tempting to excuse those writes. The check
stays as it was defined, and the manual reports the miss. Over the fixes, the worst wait after a blackout with
7 voters went from 3.97 s to 2.76, 3.12 and 2.04 s. With the SDK's default batching it is 1.32 s. The clients' machine was
about 40% busy during such a drain, and the busiest node's about 80%.

Much of that "top rate" turned out to be TCP's receive window and the leader's one ordered goroutine; [backlog.md](../decisions/backlog.md) tells it.
The check was then repeated at `20cc6b3`, once for each run:

| run | at `23570fe` | at `20cc6b3` |
|---|---|---|
| three regions, 7 voters, one blackout | 2.20 s | 1.26 s |
| three regions, 7 voters, the whole plan | 2.04 s, with 69,000 waiting | 1.93 s, with 108,000 |
| three regions, 13 voters, the leader's and clients' region cut off | 2.15 s | held |
| three regions, 13 voters, blackouts | 2.06 s | **2.27 s** |
| 8 cores, seed 1601 | 2.34 s | 1.37 s |
| 8 cores, seed 1501 | 1.37 s | **2.03 s** |

So the bug is smaller with 7 voters, and still open. The first check had only four minutes of `mixed` at 25,000/s, and they passed again. Of seven new seeds
at that rate three failed, with 131,000 to 228,000 writes waiting and waits of up to 3.91 s. Those seeds were not run on the older code.

The repeat at `f752600` looked like a regression: 7 of the 16 seeds from 1100 to 1801 broke the bound, where one had, and the blackouts in three regions
took 2.84 s with 7 voters and 4.16 s with 13. So I ran `20cc6b3` on those very machines. Of the six seeds that had newly failed, it now failed four,
though its worst wait was shorter on all six (which were picked for being bad on the new code). On 28 new seeds of `amnesia`, in alternating order, the old code failed five
and the new three, and the medians of the worst waits were 1.50 and 1.49 s. So it is the machines and chance, as far as that shows, and one pass of a seed near the bound says little.
The separate machines had no such control, but the 4.16 s came before any node had installed a snapshot, and the fix acts only at a leader with a hole.

**3. One slow clock took a voter out.** Seeds 1101 and 1201: a node whose clock had gone back by hours
refused every entry as dated too far ahead. With a minority down as well, nothing committed for 3 s.
Followers now also judge dates by the voters' median clock.

**4. A node with holes in its history won an election.** It had joined from a snapshot, and led after a
blackout while it was still filling in. It could not tell an old duplicate from a conflict, so those writes
waited 20 s, with six whole voters up. Such a node now stands last, and passes the lead on. Only the
run on separate machines, with 7 million entries, showed it.

**5. A minority's clocks dated an entry.** Seed 108: with four of seven down, the other three jumped ahead,
and the leader took the median of the clocks that it knew. The four came back and refused the entry, but its
holders had the longest logs, and won four elections in turn: 3.95 s. A leader now dates
entries only as far as a majority of all clocks has reached, and the seed gives 0.67 s.

**6. A link kept the distance of its handshake.** `stranded`, seed 1: the clients were cut off from the leader twice, 0.9 s apart,
and at the second cut a linearizable read got no answer in 2 s, with four followers in reach. The SDK sets how long a link may be
silent by its round trip, which it took from the handshake. One that had sat through the first cut made a loopback link count as
250 ms long for life. Links now go by what they measure, and the same run holds.

**7. A leader kept the lead on a majority of slow disks.** The worst wait in `ahead` was 1.6 to 1.7 s on four seeds in a row, which is four of
its slow syncs. With slower ones it was 3.8 s. The scenario `starve` is that case alone: the leader cannot hear two sound voters, and two that it
hears sync slowly. It has a majority of answers, so it stays, though four sound voters could commit without it. Seed 1 gave 5.0 s, the
whole length of the fault. Three hours of `mixed` had not met it: its faults of links cut a node off from all or half of its peers, never from the leader alone.
A leader whose commit waits for slow disks, while other voters are unheard, now offers the lead (6800e11; [elections.md](../decisions/elections.md) has the reasons).
The same seed then gave 0.54 s, and `ahead` 1.34 s.

**8. A leader with a hole waits for followers that wait for it.** The simulator's seeds 1067958 and 1099520, two of 100,000 new ones,
committed nothing for 20 s. A node installs a snapshot, gets the longest log, and wins. Its followers have restarted, and know a commit point from before
the snapshot. They reject its first append and name that point, though their logs agree with it up to the snapshot. It cannot read from there. Nor can it fill
its hole from them, since a node serves only what it knows to be committed. It hears a majority, so it stays. The code of `6dc503f` passed 300,000 seeds
from the same start, which suggests, but does not show, that this became possible or likelier since.
Since `f752600` the leader shows its root just past the hole ([joining.md](../decisions/joining.md)). Both seeds pass, as do the rest of those 100,000 and 50,000 new ones,
and the regression test fails with the fix taken out.

The system's authors wrote the regression tests:

| bug | test |
|---|---|
| 1 | `TestASuddenlyLongerCommitStarvesNobody`; the case "leader's links turn slow" in `internal/lab/sim`; `TestBurstOverColdLongLinksCausesNoElection` |
| 2 | `TestABacklogClearsQuicklyAfterAStall`; `TestBothEndsBeginWithAWideWindow`; `TestAnOldLineThatIsNearlyServedTakesMore` |
| 3 | `TestVoterWithASlowClockStillHelpsCommit` |
| 4 | `TestLeaderWithoutTheWholeHistoryPassesTheLead` |
| 5 | `TestLeaderWithAFastClockCannotMoveLedgerTime` |
| 6 | `TestHandshakeThatSatOutAPartitionIsNotTakenForDistance` |
| 7 | the case "leader cannot hear two voters, and two that it hears have slow disks" in `internal/lab/sim`; `starve` in the short form |
| 8 | `TestLeaderWithAHoleFeedsAFollowerThatHoldsItUncommitted` |

## The check after the work on backlogs and elections

The check at `f752600` had 83 runs, 149 minutes and 59.0 million receipts, and broke only the bound, 25 times in 17 runs. The one at `20cc6b3` had 101 runs
and 299 minutes, and broke it ten times in seven. At `107cad3` the 41 runs on one machine all held. Waits are in seconds; seeds are of `mixed`.

| run | after | waiting at `f752600` | `20cc6b3` | `f752600` | `107cad3` |
|---|---|---|---|---|---|
| 32 cores, 13 voters, 25,000/s, seed 5306 | most were paused | 178,000 to 219,000 | 3.91; 3.67 | 3.34; 3.51 | 1.71 |
| the same, seed 5304 | `amnesia` | 126,000 to 131,000 | 3.16 | 3.11 | 0.95 |
| 32 cores, 7 voters, 25,000/s, seed 5307 | a blackout | 228,000 to 232,000 | 2.40 | 2.23 | 1.33 |
| 8 cores, 7 voters, 10,000/s, seed 3080 | restarts; slow disks; `amnesia` | 32,000 to 53,000 | 2.97; 2.74; 2.14 | 3.19; 2.64; 2.51 | 0.95 |
| 8 cores, 7 voters, 5,000/s, seed 1200 | a blackout | 38,000 | held | 2.82 | 0.78 |
| the same, seeds 1601 and 1801 | full disks | 37,000 to 42,000 | 2.41; 2.27 | 2.64; 2.82 | 0.83; 0.89 |
| 8 cores, 13 voters, 2,000/s, seed 1501 | `amnesia`; seven kills | 10,000 | 2.03 | 2.18; 2.05; 2.67 | 0.61 |
| the same, seeds 1300, 1500 and 1701 | `amnesia` | 10,000 to 11,000 | 2.24; 2.32 | 2.47; 2.46 and 2.66; 2.13 | 0.87; 0.97; 0.88 |
| the same, the scenario `amnesia` | | 10,000 | five of 28, 2.01 to 2.31 | 2.32; 2.40; 2.61 | 0.27 at worst, in six other seeds |
| 8 cores, 13 voters 180 ms apart, seed 3109 | full disks; four deaf nodes | 8,000; 166 to 228 | held; 2.63 | 2.26; 2.25 | 1.72 |
| separate machines, 7 voters, 25,000/s | a blackout | 127,000 | held | 2.84 | 1.69; 1.92; **2.01** |
| separate machines, 13 voters, 25,000/s | blackouts | 75,000 to 89,000 | 2.27 | 4.16; 3.03 | 1.51; 1.62; 1.83 |

**Much of that is the machine.** At `f752600` the hosts took 0.1 to 17% of the 8-core machines' time in the runs that failed, and 2 to 19% of the separate ones' busy time.
This one was a Zen 5 that lost none. So I ran four of the seeds on it with `2eb7eca`, from before the work, once each. They held too:

| seed | `2eb7eca` | `107cad3` |
|---|---|---|
| 3080 | 1.34 | 0.95 |
| 1200 | 1.27 | 0.78 |
| 1801 | 1.14 | 0.89 |
| 1500 | 1.53 | 0.97 |

The new code waits 22 to 39% less. That does not show that it would hold on the slower machines. The runs on 32 cores and seed 3109 had no such control.

**On separate machines the bound still broke**, by 11 ms, with 7 voters and 146,000 writes waiting. The election took 0.42 s from the ports' opening, and the rest was the drain.
Three blackouts of 8 s, run to find the edge, took 2.25 to 3.13 s. We have no fix yet, and did not run the plan again. In earlier drains the leader
was the limit, at six cores of eight against the clients' three. Three things are untried: serving the longest line first for a moment after a stall, since the busiest member's
old writes now finish last (by our estimate a tenth of the drain); saving the row cache's filters, so that no warm-up runs beside it; and hashing the tree's right edge once for each certificate (3% of the leader).

At `f752600` the simulator played 150,000 seeds each of `TestSeeds` and `TestInRegions`. Only 1025514 and 1064195 broke the bound, with 2.03 and 2.34 s; they now take 0.79 and 0.63.
All 28 planted bugs were caught at `20cc6b3`, and this check did not build them again.

**A changed test had lost half its force.** With a handshake planted to hold its turn while it waits, `TestAStalledHandshakeHoldsNoTurnAndGetsCompany` failed five times of
five at `2eb7eca`, and passed five of five after its change. With the time limit of `57a4a8f` it catches that again.

## The check after the third attack on backlogs

At `261a0dd`, 40 of 41 runs on one machine held, and so did 80,000 simulated seeds. At `107cad3` all 41 had, with 39.1 million receipts and a worst wait of 1.72 s.

**Seed 5306 broke the bound again: 2.11 s,** with 13 voters at 25,000/s on 32 cores. The leader and seven others were paused for 7.9 s, and 219,000 writes piled up.
The leader kept its term, all links were back in 0.12 s, and the first receipt came after 0.2 s. The rest was the drain, at a steady 120,000 a second. The 1,800
late writes were the newest of the backlog, scheduled from 0.24 s before the pause ended to 0.11 s after. We have no fix, and did not run it again.

**The machine had slowed, though its host took no time.** Of the 20 runs whose seeds were repeated, 18 waited longer than at `107cad3`, and on 32 cores a write cost 30 to 50% more CPU.
So I ran the old binary again, once for each row:

| 32 cores, 25,000/s | `107cad3`, at its check | `261a0dd` | `107cad3`, just after |
|---|---|---|---|
| `blackout`, seed 4: the machine's CPU for each write | 328 µs | 495 µs | 509 µs |
| the same: worst wait | 0.28 s | 0.46 s | 0.54 s |
| `mixed`, seed 5306, 13 voters | 1.71 s | **2.11 s** | **7.38 s; 2.63 s** |
| `mixed`, seed 5307, 7 voters | 1.33 s | 1.77 s | **4.76 s** |

The first two rows put the slowdown on the machine, and not on the code. The last two do not measure the code's gain, since other work shared the machine during those two controls.
It may also have overlapped the end of `mixed`, seed 7, and `each`, seed 8, which held.

**Changed tests.** The simulator's limits and scripts, and the tests of the hub and of the waiver, are as strict as before. Planted bugs showed two losses:

| change | planted | caught |
|---|---|---|
| `newBench` starts at work, so the older tests no longer begin in a surge | in a surge, a member's unapplied writes have no limit | by no test of `internal/node/admission`; with the old `newBench`, by `TestAFloodWaitsForItsOwnWritesToBeApplied` |
| `TestDoublingTouchesOneStretch` went with its layout | huge pages again, which with the present layout is the stall that it guarded against | by no test of `rowcache` |

No test then flooded a whole node with tiny calls, so none would have noticed if the server gave every connection the same party. `TestAFloodOfTinyCallsHoldsUpNoOtherMembersWrites`
now does. Its clock is the flood: 20 writes in a row must be saved before 11 million calls are answered. They take under 2% of that. With one party for all, the flood ended by the fourth write, ten times of ten.

## The check after draining the oldest first

At `02367c4` the same 41 runs were made once each, and the simulator played 80,000 new seeds. No rule of safety broke. **The bound broke three times.**

| | `261a0dd` | `02367c4` |
|---|---|---|
| runs that held; receipts | 40 of 41; 37.5 million | 39 of 41; 37.4 million |
| 32 cores, 13 voters, 25,000/s: seed 5306 | **2.11 s**, 1,800 late | **2.40 s**, 30,732 late |
| the same: seed 7 | 1.71 s | **2.08 s**, 11,138 late |
| the same: seed 5304 | 1.03 s | 1.18 s |
| 7 voters: seed 5307 | 1.77 s | 1.60 s |
| 8 cores, 7 voters: seeds 1200, 1601, 1801, 3080 | 0.99, 1.03, 1.11, 1.31 s | 1.35, 1.35, 1.50, 1.49 s |
| 180 ms apart: seed 3109 | 1.70 s | 1.79 s |
| the machine's CPU for each write: `blackout`; seed 5306 | 496; 718 µs | 498; 739 µs |
| the simulator's slowest first write | 1.84 s | **3.02 s** |

**These runs show no gain from the change on one machine,** which was about as slow as in the last check. With one run of each they do not prove a loss either.
In seed 5306 the leader kept its term, the first receipt came after 0.16 s, and the drain ran at about 100,000 a second. The late writes were scheduled from 3.3 s before
the pause ended to 0.9 s after. In seed 7 a leader was there at once and the first receipt came after 0.2 s. The drain ran at about 110,000 a second, while six
wiped nodes fetched snapshots. We ran neither again.

**Seed 5009529 of `TestInRegions` split five elections in a row.** It fails alike at `261a0dd`, and passes at `107cad3`. The sets were n1, n2, n3 and n2, n3, n6, and n3 was
unconfirmed, so a winner needed all of n1, n2 and n6. The logs of n1 and n6 were equal, and held the transition, so both ranked n6 first. That of n2 ended just before it, so n2 ranked
n1 first, and after each split held n6 back for 0.45 s. n6 then stood just as n1's two turns of waiting ended, and n1 stood before it heard so. `outranks` went by each node's own roster.
Since `5301b7b` a request says whether its sender is leaving ([elections.md](../decisions/elections.md#voters-that-ranked-two-candidates-differently)), and the seed takes 0.51 s.

**Changed tests.** Both planted bugs of the last check are now caught. These were not, by any test of `internal/node/admission`:

| planted | why it passes |
|---|---|
| outside a surge, a full pipeline holds nobody back | the "at work" half of `TestAFullPipelineTakesOnlyFromMembersWithLittleInIt` idles for 800 ms, which begins a surge |
| in a surge, the pipeline is full after 100 ms | `TestASuddenlyLongerCommitStarvesNobody` runs only at work; with the old `newBench` it catches this |
| a run of 64 ignores the pipeline's limits | the tests of those limits call `next`, and the runs are in `take` |
| `surgeWrites` is not reset when a surge begins | no test has traffic before its surge that matters |

All four were mended after this check, in the tests alone, and each planted bug was then seen to fail. Their author did that.

A second look planted 96 bugs in the queue of `2912533`, each always, only at work and only in a surge, and set its tests beside those of `c3e26a7`. Three were caught then and not now:
a surge that begins forgets the pipeline's oldest request; it zeroes each member's count in the pipeline; and after a stall a full pipeline turns away even a member with little in it.
The mended `TestAFullPipelineTakesOnlyFromMembersWithLittleInIt` rules the stall out in both halves, so no test begins a surge on a full pipeline. Neither set of tests notices if
`maxWrites` or `maxBytes` is ignored, or if `Done` never lowers a member's count.

## The check after the frozen files

At `0038c79` the same 41 runs were made once each, with two more of `mixed` at 25,000/s whose seeds were fixed beforehand. The simulator played 100,000 new seeds.
No rule of safety broke. **The bound broke five times,** four of them with 13 voters at 25,000/s.

| | `02367c4` | `0038c79` |
|---|---|---|
| of the 41 runs, those that held | 39 | 39 |
| 32 cores, 13 voters, 25,000/s: seed 5306, its two pauses | **2.40 s**, 30,732 late; held | **3.13 s**, 55,283 late; **2.69 s**, 30,437 late |
| the same: seed 7 | **2.08 s**, 11,138 late | **2.32 s**, 15,245 late |
| the same: seed 5304 | 1.18 s | 1.59 s |
| the same: seed 77002 | | **2.86 s**, 49,762 late |
| 7 voters: seeds 5307, 6, 77001 | 1.60, 1.22 s | 1.79, 1.32, 0.61 s |
| 8 cores, 7 voters: seeds 1200, 1601, 1801, 3080 | 1.35, 1.35, 1.50, 1.49 s | 1.30, 1.33, 1.33, 1.84 s |
| 180 ms apart: seed 3109 | 1.79 s | 1.84 s |
| the machine's CPU for each write: `blackout`; seed 5306 | 498; 739 µs | 549; 798 µs |
| the most that the host took in a run | 0.2% | 3.1% |
| the simulator's slowest first write | **3.02 s** | **3.06 s** |

**These runs show no gain on one machine, and do not rule out a loss.** All eleven repeated runs on 32 cores waited longer, but the machine had changed too.
As a control, `2912533` ran seed 5306 once, 24 minutes later, when the host took nothing. Its first pause, with the same 219,000 writes waiting, **held by 4 ms**, against 3.13 s.
Its second took 3.63 s, but other work had begun on the machine by then, and for that reason we gave up a control of seed 77002. One pair proves little:
in [backlog.md](../decisions/backlog.md#tried-and-dropped-or-not-tried) that first pause takes from 1.80 to 2.94 s on code close to this. It needs both builds in turns.

| miss | leader | first receipt | then, a second | the late writes were scheduled, from the outage's end |
|---|---|---|---|---|
| seed 5306, eight nodes paused for 7.9 s | kept its term | 0.17 s | about 100,000 | −6.0 to +2.0 s |
| seed 5306, all paused for 6.5 s | kept its term | 0.40 s | about 100,000 | −4.7 to +0.7 s |
| seed 7, `amnesia`, 6.7 s | after 37 ms | 0.64 s; 0.2 at `02367c4` | about 130,000 | −3.8 to +0.3 s |
| seed 77002, `amnesia`, 5.7 s | after 17 ms | 1.22 s | about 120,000 | −4.7 to +0.9 s |

In the last two the wait for the first receipt is what broke the bound: the drains alone took 1.7 and 1.6 s. Six of 13 nodes were wiped, so a commit needed every other one.
In seed 7 the leader had appended 66,000 entries by then. We did not find what held the first commit up. We ran none of them again.

**Seed 7015202 of `TestCrashInTransition` split six elections in a row.** The sets were n1, n2, n3 and n3, n4, n5, and only n2, n3 and n4 were up. Only n4 held the transition, and it needed both other votes.
n2 did rank it first, and gave it two turns. But a turn went by the farthest voter in its own log, which was n3 at 20 ms, while n4 was 180 ms away. So it stood after 140 ms, some 4 to 12 ms
before the request of n4 arrived. `ed78ef2` counts a rival's distance too ([elections.md](../decisions/elections.md#a-rival-that-is-no-voter-here)); it came after the commit that this check ran.

**An upgrade between two real builds** held, with `watch` judging every answer: five nodes went from `2912533` to `0038c79` under load, once with the new clients and once with the old.
Their state stores had 56 to 87 MB in the first run, so the frozen files were ones that the older build had written.

**On separate machines all nine blackouts broke the bound,** by 0.04 to 2.21 s; no other fault did. The hosts took 6 to 10% of the machines' busy time, against 0.2 to 1.3% before, so the counts do not compare the code.
[backlog.md](../decisions/backlog.md#the-check-was-worse-and-we-had-tuned-on-one-case) has the builds in turns. The last plans had not been kept, so they were rebuilt from logs, with seed 1; the blackouts came out 0.15 to 0.6 s shorter.
The new list of outages from `watch` agreed with timing by hand. All 28 fuzz targets ran for 10 minutes there, with 215 million inputs and no failure. Thirteen of them spent much of that minimizing, and got 9 more minutes with `-fuzzminimizetime 10x`.

A shorter check followed the fix to elections, and [one of its ten runs](../decisions/elections.md#a-winner-whose-links-kept-closing) broke the bound, with 2.12 s (seed 73302 at `e8d728c`).

## The check after the fifth attack

The same 43 runs were made once each, with four more of `mixed` whose seeds were fixed beforehand; the two at 25,000/s were planned for 96 s. The first twelve ran on `668c3ea`, and the rest on `232038f`.
The simulator played 104,000 new seeds on `287a007`. No rule of safety broke. **The bound broke once on one machine, twice on separate ones and four times in the simulator, and one export ended early.**

| | `0038c79` | now |
|---|---|---|
| of the 43 runs, those that held | 40 | 42 |
| 32 cores, 13 voters, 25,000/s: seed 5306, its two pauses | **3.13, 2.69 s** | 1.68, 1.89 s |
| the same: seeds 7, 5304 | **2.32**, 1.59 s | 1.71, 1.16 s |
| the same: seed 77002 | **2.86 s**, 49,762 late | **2.05 s**, 366 late |
| 7 voters: seeds 5307, 6, 77001 | 1.79, 1.32, 0.61 s | 1.93, 1.20, 0.58 s |
| new seeds at 25,000/s: 107001 with 7 voters, 107002 with 13 | | 0.63, 1.32 s |
| 8 cores, 7 voters: seeds 1200, 1601, 1801, 3080 | 1.30, 1.33, 1.33, 1.84 s | 1.00, 0.91, 0.88, 1.17 s |
| in regions: seeds 3109, 73302 | 1.84, 1.38 s | 1.77, 1.36 s |
| the simulator's slowest write, in the five older tests | **3.06 s** | 1.73 s |

Most waits fell, but no control ran, the machine varies, and the seeds that gained most are those that the fixes were tuned on. Of those in the table only seed 5307 was slower, and the host took 7.8% of the cores in that run.
In seed 77002 a leader was there 31 ms after the outage, and no snapshot point came until 2.0 s after it, so transfers had no part. [backlog.md](../decisions/backlog.md#a-fifth-attack) has the leads. We did not run it again.

**The export.** This upgrade was the first with a vote in it, and left the retired node running, where `run` stops it. The export ended at that node's last commit, and exited with 0.
The code was the same in `03fe72d`. [audit.md](../decisions/audit.md#an-export-that-ended-early) has the fix, after which the same run held. That is weak evidence, since the fault is a race: on the old code, 28 new profiles each got a current anchor from the restarted network.

**No needless election showed.** We matched each new term, resignation and passing of the lead in the 47 runs' logs against the faults of the 1.5 s before. With no fault, the lead moved only when a vote retired the leader.
That does not show that every election during a fault was needed.

**The tests were not loosened.** `internal/lab/faults` is as in `03fe72d`. Two tests of `internal/lab/sim` and `internal/node/admission` follow the rush and the surge from 2 to 4 s, and no other assertion in those packages changed.
`TestRandomDelays` fails on about one seed in 500, none of them among its default 150.

**On separate machines the drain showed no gain.** Only the plan with 7 voters ran, since we could not get 14 machines. Its blackouts took 1.99, **2.85 and 3.14 s**, against 2.05, 2.62 and 2.56, though the hosts took 0.5% and not 8.7%.
Each miss had one election, and receipts within 0.7 s. They then came at about 80,000 and 90,000 a second, against 95,000 and 115,000. The clients' machine was the slowest, and there was no profile, so we cannot say which side held them up.
One run on other hosts cannot show a loss either.

## The last check of release 0.1.0, in full

These are all the runs of the last full check, each made once. It began on `668c3ea` and ended on `232038f`, which differs only in [how the SDK gets a checkpoint](#an-upgrade-under-load).
Twelve of the runs on 32 cores used the first; seeds 77002, 107001 and 107002, and all runs on 8 cores, used the second.

On one machine there were 47 runs and 101 minutes. `mixed` took 42 of them with 7 voters and 46 with 13, of which 8.1 and 10.5 were at 25,000/s.
They had 53.2 million receipts (2.6 million sends were duplicates), 2.0 million reads, 680 terms and 209 changes
of nodes. 59 elections fell between a transition and its handover. The back offices added 8,000 events of credits and 418,000 of feeds,
and audited 249,000 entries. Two more runs checked [an upgrade](#an-upgrade-under-load).

On separate machines there was one run of 5 minutes on `668c3ea`, with 8.1 million receipts (0.4 million duplicates), 14,000 reads, 11 terms and one change of nodes.
Too few machines were to be had for 13 voters, so those rows are from the older `0038c79`.

**No saved write was lost and no history forked. On one machine [the 2 s bound broke](#where-the-bound-breaks) once, by 0.05 s, after an outage of 5.7 s with 13 voters at 25,000/s.
On separate machines it broke after two of three blackouts of 4 to 6 s, by up to 1.14 s.
On `668c3ea` [an export ended early](#an-upgrade-under-load) and reported success, which `232038f` fixes.** No other check failed.

| machines | run | voters | writes/s | minutes | worst wait with majorities up | violations |
|---|---|---|---|---|---|---|
| one, 32 cores | `tail`, seed 1 | 7 | 25,000 | 0.8 | 0.51 s | 0 |
| | `retire`, seed 2 | 7 | 25,000 | 0.9 | 0.88 s | 0 |
| | `join`, seed 3 | 7 | 25,000 | 0.8 | 0.15 s | 0 |
| | `blackout`, seed 4 | 7 | 25,000 | 0.3 | 0.40 s | 0 |
| | `amnesia`, seed 5 | 7 | 25,000 | 0.4 | 0.68 s | 0 |
| | `each`, seed 8 | 7 | 25,000 | 1.0 | 0.96 s | 0 |
| | `mixed`, seeds 6, 5307\*, 77001 and 107001 | 7 | 25,000 | 8.1 | 1.93 s | 0 |
| | `mixed`, seeds 7\*, 5304\*, 5306\* and 107002 | 13 | 25,000 | 8.3 | 1.89 s | 0 |
| | `mixed`, seed 77002\* | 13 | 25,000 | 2.2 | **2.05 s** | **1** |
| one, 8 cores | `mixed`, seed 3080\* | 7 | 10,000 | 4.1 | 1.17 s | 0 |
| | `mixed`, seeds 1200\*, 1601\*, 1801\*, 73101, 73102 and 107101 | 7 | 5,000 | 23.2 | 1.00 s | 0 |
| | `mixed`, seeds 1300\*, 1500\*, 1501\*, 1701\*, 73201 and 73202 | 13 | 2,000 | 24.4 | 1.00 s | 0 |
| | `amnesia`, seeds 73501 to 73506 | 13 | 2,000 | 5.1 | 0.35 s | 0 |
| | `mixed --office`, seed 73401 | 7 | 1,000 | 2.1 | 0.83 s | 0 |
| | `mixed --regions 80ms`, seeds 73301, 73302\* and 107102 | 7, 13 | 5,000, 2,000 | 11.2 | 1.45 s | 0 |
| | `mixed --regions 180ms`, seed 3109\* | 13 | 1,000 | 4.0 | 1.77 s | 0 |
| | `ahead`, `rot`, `starve`, `stranded`, and 4 seeds of `newborn` | 5, 7 | 300 to 2,000 | 3.6 | 1.04 s | 0 |
| separate, 8 cores each, in three regions 80 ms apart | all the faults below | 7 | 25,000 | 5.2 | **3.14 s** | **2** |
| the same, on `0038c79` | those but the vote | 13 | 25,000 | 4.2 | **2.40 s** | **3** |
| | three blackouts of 8 s | 13 | 25,000 | 1.8 | **4.21 s** | **3** |

\* Picked for having broken the bound on earlier code. Seeds 7, 3109, 5306, 73302 and 77002 also guided the fixes. Those from 107001 up had never been run.

The one machine was virtual, with 32 cores of an AMD EPYC (Zen 5), and its host took up to 7.8% of their time (0.2% in the run that broke the bound), though its speed varies by half from hour to hour. Up to four runs on 8 cores went side by side,
each pinned to its own. Every write had its own signature.

The separate machines were virtual (Zen 5), one for each node and one for the clients, with emulated distance and BBR. Their hosts took 0.5% of their busy time, and 6 to 18% on `0038c79`. Some ran a fixed loop at half the speed of the fastest, the clients' among them.
The leader was killed and paused; one region lost power, and three times all did for 4 to 6 s, dropping unsynced writes; regions were cut off four
times, once in one direction only; and a machine was destroyed and replaced. The leader also died while a vote replaced three voters. With 7 voters no fault but a blackout made a write wait over 1.26 s, and no node used over 1.6 GB of memory.

| fault on one machine | times | fault | times | fault | times |
|---|---|---|---|---|---|
| `kill` | 195 | `slow-disk` | 242 | `deafen` | 96 |
| `restart` | 173 | `full-disk` | 179 | `partial-partition` | 61 |
| `pause` | 202 | `rot` | 34 | `strand` | 7 |
| `power-loss` | 580 | `clock-skew` | 77 | `delay` | 78 |
| `wipe`, `restore` | 585, 136 | `isolate` | 256 | `loss` | 67 |
| `kill-gateway` | 51 | `mute` | 101 | `reset` | 167 |

Faults of links and clocks count once for each group that they hit; the others, and `reset`, once for each node.

### Where the bound breaks

| cause | run | wait |
|---|---|---|
| A long outage. The writes that pile up drain at 70,000 to 200,000 a second, by the machines and the ledger's size. So at 25,000/s an outage of more than about 4 s can leave too many. | Separate machines, 7 voters, 6.1 and 7.5 million entries. 123,000 and 156,000 writes waited, and 27,800 and 55,000 were late. | 2.85; 3.14 s |
| | On `0038c79`: 13 voters, up to 6 million entries, with 124,000 to 157,000 waiting | 2.04; 2.32; 2.40 s |
| | On `0038c79`: 13 voters, under 3 million entries, with about 240,000 waiting | 2.98; 3.02; 4.21 s |
| | † Separate machines, 3 voters, 6.5 million entries, nine blackouts of 8 s | 2.05 to 2.68 s |
| | One machine, 13 voters, seed 77002: `amnesia` left no majority for 5.7 s, and commit then needed all seven voters that were not wiped. 156,000 writes waited, and 366 were late. | 2.05 s |
| Too few cores. A backlog drains more slowly where nodes share them. | † 13 voters and their clients on 18 cores, after a blackout of 8 s | 2.78 to 3.08 s |
| | † On earlier code: `mixed`, seed 3080, with 7 voters and their clients on 4 cores at 10,000/s | 2.73 s |
| | † 4 of 2,000 other seeds | up to 2.40 s |

† From development, outside this check.

A longer outage or a slower machine gives a longer miss. On contended machines earlier code took up to 7.4 s.
The nearest waits that held were 1.99 s, after the first blackout on separate machines; 1.93 s, with 230,000 writes waiting after an outage of 8.3 s (seed 5307);
1.89 s, with 179,000 waiting after all nodes were paused (seed 5306); and 1.77 s, when several nodes' links failed at once, 180 ms apart (seed 3109).

### An upgrade under load

Five voters of `03fe72d` ran under `watch --office` for 75 s at 25,000/s, and were restarted one at a time as the new build. While the builds were mixed,
a vote added a node of each and retired an old one, and the leader was killed four times. The retired node kept running. The clients, gateways and audit were of the new build.
Both builds call themselves 0.1.0, so there was no vote on the code. No link failed, so a mix of builds is untested under [connections that keep closing](../../docs/threats.md).

| new build | receipts | reads | worst wait | violations |
|---|---|---|---|---|
| `668c3ea` | 2.1 million | 169,000 | 0.13 s | **1, of `audit-agrees`:** the export ended at 763,271 of 2,018,476 entries, where the retired node had stopped |
| `232038f`, whose export begins with a linearizable read | 2.1 million | 172,000 | 0.12 s | 0 |

### In the simulator

These tests of `internal/lab/sim` played seeds from 9,000,001 on `287a007`. None broke a rule of safety. Four seeds [broke the bound](#where-the-bound-breaks).
The first three time about 60% of their seeds; in the rest a snapshot, a hole or a stalled disk allows [20 s](../../docs/testing.md#the-simulator).

| test | faults | seeds | slowest write |
|---|---|---|---|
| `TestSeeds` | all kinds | 20,000 | 1.09 s |
| `TestInRegions` | the same in three regions | 20,000 | 1.43 s |
| `TestUnderBacklog` | the same, with leaders that rush | 20,000 | 0.87 s |
| `TestRandomCuts` | the leader and two others of seven lose random links, up to 180 ms apart | 20,000 | 1.73 s |
| `TestCrashInTransition` | all die but a bare majority of each set, while only some hold the transition entry | 20,000 | 1.18 s |
| `TestRandomResets` | the connections of the leader and up to two others keep closing | 2,000 | 1.55 s |
| `TestRandomDelays` | the links of the leader, alone or with two others, turn slow, 180 ms apart | 400 | 1.65 s; the median was 0.81 s |

The hard seeds took 1.74 s (1200489 of `TestRandomCuts`), 0.57 s (7015202 of `TestCrashInTransition`), and 0.44, 0.71 and 0.40 s (1025514, 1064195 and 5009529 of `TestInRegions`).
`668c3ea` limits how long a snapshot point is put off. On it the same seeds of `TestUnderBacklog`, and the first 3,000 of `TestSeeds` and `TestInRegions`, held again.

## The first check of the new write path

This followed the rebuilding of the write path, elections, links, relays and the store. It had 39 runs on real processes, each made once: 48 minutes, 18.4 million receipts,
269 terms and 73 changes of nodes. **No saved write was lost and no history forked. The simulator found one hang and one slow election. 16 runs broke the 2 s bound.**

The one machine had 32 virtual cores, and other work kept its load average between 44 and 250. **So these runs say little about the bound,** and nothing about it at 25,000/s.
Waits are the worst with the majorities up. The load is that at a run's start and end. "New" is `8a648cf` with the new scenarios.

| run | seed | voters | writes/s | seconds | commit | load | wait, s | broken |
|---|---|---|---|---|---|---|---|---|
| `tail` | 210201 | 7 | 2,000 | 28 | `18a1d8c` | 44–57 | 0.45 | none |
| `retire` | 210202 | 7 | 2,000 | 33 | `18a1d8c` | 57–70 | 0.97 | none |
| `mixed --office` | 210101 | 7 | 1,000 | 90 | `18a1d8c` | 44–118 | 0.42 | none |
| `peers-disk` | 210203 | 7 | 1,000 | 38 | `18a1d8c` | 70–114 | 0.57 | none |
| `new-disks` | 210204 | 7 | 1,000 | 32 | `18a1d8c` | 114–96 | 0.09 | none |
| `new-nodes` | 210205 | 7 | 1,000 | 48 | `18a1d8c` | 96–113 | 1.30 | none |
| `decay` | 210206 | 7 | 2,000 | 31 | `18a1d8c` | 113–99 | 0.14 | none |
| `mixed` | 210102 | 7 | 25,000 | 127 | `18a1d8c` | 118–80 | 19.50 | **`two-seconds`** ×2 |
| `rot` | 210207 | 7 | 2,000 | 62 | `18a1d8c` | 99–77 | 0.10 | none |
| `ahead --regions 80ms` | 210208 | 7 | 1,000 | 43 | `18a1d8c` | 77–102 | 1.15 | none |
| `pass-lead` | 210209 | 7 | 2,000 | 29 | new | 103–104 | 0.17 | none |
| `clock-jump` | 210210 | 7 | 1,000 | 24 | new | 104–98 | 0.35 | none |
| `mixed` | 210103 | 13 | 2,000 | 122 | `18a1d8c` | 80–98 | 2.01 | **`two-seconds`** ×1 |
| `impatient --regions 80ms` | 210211 | 7 | 1,000 | 43 | new | 98–121 | 1.42 | none |
| `own-node --regions 80ms` | 210212 | 7 | 1,000 | 26 | `53f4cc1` | 121–116 | 1.11 | none |
| `go-betweens --regions 80ms` | 210213 | 7 | 1,000 | 54 | `53f4cc1` | 116–165 | 1.55 | none |
| `stranded` | 210214 | 7 | 1,000 | 30 | `53f4cc1` | 165–144 | 0.61 | none |
| `starve` | 210215 | 7 | 1,000 | 29 | `53f4cc1` | 144–111 | 0.56 | none |
| `mixed --regions 80ms` | 73302 | 13 | 2,000 | 182 | `53f4cc1` | 97–93 | 9.42 | **`two-seconds`** ×4 |
| `amnesia` | 210216 | 13 | 1,000 | 31 | `53f4cc1` | 111–92 | 0.78 | none |
| `blackout --office` | 210217 | 7 | 5,000 | 32 | `53f4cc1` | 97–131 | 2.30 | **`two-seconds`** ×1 |
| `join` | 210218 | 7 | 2,000 | 41 | `53f4cc1` | 131–129 | 0.31 | none |
| `newborn` | 210219 | 7 | 500 | 7 | `53f4cc1` | 125–120 | 0.54 | none |
| `flood` | 210220 | 7 | 2,000 | 22 | `53f4cc1` | 120–125 | 0.57 | none |
| `mixed` | 3080 | 7 | 10,000 | 272 | `53f4cc1` | 93–109 | 3.49 | **`two-seconds`** ×1 |
| `upgrade --office` | 210301 | 5 | 3,000 | 65 | `53f4cc1` | 112–101 | 11.09 | **`exact-reads`** ×642, **`recovers`** ×3, **`trade-rules`** ×562, **`two-seconds`** ×1 |
| `each` | 210221 | 7 | 1,000 | 72 | `c9cb3d4` | 101–148 | 0.99 | none |
| `lossy` on packets | 210222 | 7 | 2,000 | 49 | `c9cb3d4` | 148–197 | 24.06 | **`two-seconds`** ×1 |
| `mixed` | 77002 | 13 | 25,000 | 198 | `c9cb3d4` | 101–213 | 99.26 | **`two-seconds`** ×3 |
| `narrow` on packets | 210223 | 7 | 2,000 | 214 | `c9cb3d4` | 197–179 | 90.10 | **`recovers`** ×1, **`two-seconds`** ×1 |
| `long-outage` | 210224 | 7 | 2,000 | 75 | `c9cb3d4` | 179–178 | 12.60 | **`two-seconds`** ×1 |
| `mixed --regions 180ms` | 3109 | 13 | 1,000 | 161 | `1d51caf` | 145–160 | 7.26 | **`two-seconds`** ×7 |
| `upgrade` | 210302 | 5 | 2,000 | 60 | `1d51caf` | 174–186 | 2.19 | **`two-seconds`** ×1 |
| `mixed` | 210104 | 13 | 25,000 | 72 | `258ea73` | 157–195 | 39.70 | **`two-seconds`** ×2 |
| `mixed --office --regions 80ms` | 210105 | 7 | 1,000 | 135 | `fdeaddf` | 143–206 | 6.01 | **`two-seconds`** ×2 |
| `mixed` | 5307 | 7 | 25,000 | 103 | `6095049` | 190–108 | 13.91 | **`two-seconds`** ×2 |
| `impatient` | 210225 | 7 | 500 | 40 | `ec089a1` | 111–97 | 0.63 | none |
| `mixed --regions 80ms` | 210106 | 7 | 1,000 | 91 | `ec089a1` | 95–75 | 1.57 | none |
| `mixed` | 210107 | 7 | 25,000 | 87 | `ec089a1` | 75–72 | 2.55 | **`two-seconds`** ×1 |

Seeds under 100,000 had broken the bound on earlier code. The other such seeds, and the plans for separate machines, were not run for lack of time.

### The machine, or the product

We summed each run's time on a core and its time in the run queue, from the kernel's `schedstat`. The first run at 25,000/s came before that.

| run | evidence | our reading |
|---|---|---|
| 210102, 77002, 210104, 5307 | With 13 voters, nodes and clients together got 3 to 9 cores, and 50 to 90 of their threads waited for one. Seed 210102 drained at 20,000 to 60,000 a second, and 77002 fell behind with no fault in force. | The machine. |
| 210103, 3080, `blackout` | Each miss is the drain after an outage. In 210103 a leader was there in 0.2 s, and the run got 2 to 7 cores while 20 to 60 threads waited. | The machine. |
| 73302 | The driver, which carries every link, stalled for up to 0.57 s, and followers gave up a sound leader. One miss of 2.24 s came while the leader lost packets and three voters were deaf, with no election. | The machine, though that one miss is not explained. |
| `lossy` | It got 1 to 2 cores, and a bare echo's p99 was 0.95 s. | The machine. |
| `narrow` | At 10 Mbit/s it saved 500 to 1,500 writes a second for a minute, on under 3 cores, and drained once it had 5. The joiner then had a long ledger to fetch through that pipe, and missed its 90 s. | Not separated. The pacing of narrow links was rebuilt just after. |
| 3109 | Most of a backlog of 9,000 went in 2 s. The last 2,000 took 5 s more, which fits the busiest client sitting at its least window. That cannot grow while every write takes 0.5 s. | The machine, made worse by the SDK. Inferred, not traced. |
| `long-outage` | The first receipts came after 1.2 s. 1,791 new writes then waited up to 12.6 s, which was the whole drain. A write that misses its 2 s seems to fall behind all of the backlog. | The same. |
| 210105 | For 5.4 s the leader and one more voter had slow links, and a third was cut from the other four. The leader neither passed the lead nor resigned, and changed between two relays that could not reach each other. Writes waited 6.0 s. Its other miss was a drain, on 2 cores. | **Not explained, and it may be the product.** |
| 210107 | The leader's links lost packets for 6.9 s, and it kept the lead while commit fell behind. Writes waited 2.55 s, and the backlog went as the loss ended. The run got 7 to 10 cores, with 6 to 19 threads waiting. | **Probably the product:** a leader that still commits on a lossy link does not give way. 73302's miss may be the same. |
| 210102, one election | A cut took 1.7 s to bring a new leader. Two voters that were far behind gave the old one up only when their links timed out, a second after the others. Queued entries seem to count as hearing the leader. | The same, in consensus. |

With `--regions`, only 0.3 to 31% of the receipts from a distant leader came within 1.5 round trips in the runs that we read, under faults and this load. So the one round trip is not confirmed here.

### An upgrade under load

Five voters of release 0.1.0 were restarted in turn as the new build, under `watch`, and then killed in turn.

The first run found that a folder whose node had been stopped under load passed for a moved one, so writes stopped for 11 s, until every voter was upgraded. `e1f9bda` had just fixed that.
Its other failures came from how we set it up. The back offices' feeds used the new SDK before the nodes were upgraded, against the changelog's order. And the checker's books know only version 2
of the rules, while that ledger ran version 1. The examples in the report fit that, but we did not go through all 1,204 complaints.

The second run had no back offices, and every check of safety held. Its one wait of 2.19 s is the documented pause, while the node that makes the majority restarts and migrates.

### In the simulator

No rule of safety broke.

| test | seeds | from | commit | slowest write, s | failed |
|---|---|---|---|---|---|
| `TestSeeds` | 2,000 | 21000001 | `8a648cf` | 0.73 | none |
| `TestInRegions` | 2,000 | 21000001 | `8a648cf` | 1.02 | none |
| `TestHarsher` | 2,000 | 21000001 | `8a648cf` | 1.18 | none |
| `TestWithRottingLogs` | 2,000 | 21000001 | `8a648cf` | 0.69 | none |
| `TestUnprovenDisks` | 2,000 | 21000001 | `8a648cf` | 1.01 | none |
| `TestRandomCuts` | 2,000 | 21000001 | `8a648cf` | 1.67 | none |
| `TestCrashInTransition` | 2,000 | 21000001 | `8a648cf` | 1.07 | none |
| `TestRandomResets` | 2,000 | 21000001 | `8a648cf` | 1.33 | none |
| `TestRandomDelays` | 2,000 | 21000001 | `53f4cc1` | 2.51 | **see below** |
| `TestFailoverBetweenRegions` | 3,000 | 21000001 | `53f4cc1` | not kept | none |
| `TestInRegions` | 3,000 | 22000001 | `88926a8` | 1.75 | none |
| `TestSeeds` | 1,500 | 22000001 | `88926a8` | 0.72 | none |
| `TestRandomCuts` | 4,000 | 23000001 | `722eb37` | 1.49 | none |
| `TestCrashInTransition` | 4,000 | 23000001 | `722eb37` | 1.15 | none |
| `TestInRegions` | 3,000 | 23000001 | `722eb37` | 1.30 | none |
| `TestHarsher` | 2,000 | 23000001 | `722eb37` | 1.07 | none |
| `TestRandomResets` | 1,000 | 23000001 | `722eb37` | 1.35 | none |
| `TestRandomDelays` | 1,000 | 24000001 | `ec089a1` | 1.44 | none |
| `TestInRegions` | 2,000 | 24000001 | `ec089a1` | 1.30 | none |
| `TestSeeds` | 2,000 | 24000001 | `ec089a1` | 0.83 | none |
| `TestRandomCuts` | 2,000 | 24000001 | `ec089a1` | 1.64 | none |

`TestFailoverBetweenRegions` plays one seed in 15, for each of its cases. One more search, of `TestInRegions` from 22000001 on `53f4cc1`, was stopped early, and had **failed on seed 22000444**.

**Commit stopped for good, with a majority up** (22000444). Regions are worked out anew from pings. After a partition a relay no longer counted to its neighbour's region, and then it died. The leader saw that at every
heartbeat, and stepped back for the followers *in the relay's region*, which no longer held the one that waited. Commit needed that one. The leader now looks at every follower. `TestRegionOutlastsARelayThatHasLeftIt` fails without that.

**Late entries spoiled an election** (21001154 and 21001214 of `TestRandomDelays`, 2.07 and 2.51 s). The leader's whole region turned slow, and the other four voters agreed on a candidate in their pre-votes. Then the old leader's
entries reached two of them, 15 ms before the request for their votes, which they refused for their longer logs. A node of the slow region won the next term. Release 0.1.0 missed on about one seed in 500 of this test.

| tried | on the seeds from 21000001 |
|---|---|
| as it was | 2 of 2,000 late; p90 0.98 s, p99.9 1.71 s, worst 2.51 s |
| Drop the lost leader's entries for a turn from the first pre-vote that is granted. | Both seeds still failed: that first one had gone to another candidate, 0.2 s earlier. |
| The same, from each pre-vote. | Both held, but **20 of the first 567 were late**. A leader that limps on needs a slow round trip to send the entries again. |
| Keep the entries aside for that turn. | None of 2,000 late; p90 1.06 s, p99.9 1.34 s, worst 1.35 s. We kept this. |

With both fixes the simulator's own tests passed, and so did the seeds from 24000001 and 23 of the 24 short forms of the suite. **`rot` failed, since it flipped no bit:** its one round aims at an entry, and does nothing if that is not archived yet.
It should wait for that. We left the test as it is, and did not run it again.

### Promises that had no check

Nothing on real nodes under load tried passing the lead, or a jump of all clocks, and no check noticed ledger time running ahead. "No copy may be saved" was drawn only a few times in `stranded`, though it now rests on
the entry node too. So there are three more scenarios, and the check `time-not-ahead`. We planted a bug for two of them, and ran one round of each with 5 voters.

| planted | first try | second try |
|---|---|---|
| An entry node says "not saved" of a batch whose copy had no verdict. | **Not caught.** The SDK moved to other nodes, left its copies unanswered, and so never took a node's word. | With the clients held to one follower: `refused-absent`, once. |
| Nodes believe any jump of their clocks. | Only `two-seconds`, since the leader's wait after a gap of a day is a second guard. | With both guards removed: `time-not-ahead`. |

The run of `impatient` with seed 210211 is of the first form.

### A paused node that ended

Once, in the short form of `retire`, a paused node was gone when it should have resumed, with nothing in its log. It did not recur in the 83 pauses here, and **we did not find the cause.** The kernel had killed nothing for memory.
A panic or a SIGTERM would have left a line in the log, and a hang-up of the process group would have ended the other nodes too. That leaves a SIGKILL from outside. Process ids on that machine were used again about every two minutes,
so a stale one is our guess. The suite now names the signal.

## Five checks on separate machines

The same plans ran on five sets of machines. A fixed loop took about 0.3 s on a fast one. Waits are in seconds, for each run's three blackouts.

| code | the loop on most servers | 7 voters, 5 to 6 s | 13 voters, 5 to 6 s | 13 voters, 8 s |
|---|---|---|---|---|
| `107cad3` | not timed | 1.69, 1.92, **2.01** | 1.51, 1.62, 1.83 | **2.25, 3.13, 2.69** |
| `107cad3`, as a control on the next row's machines | 0.57 to 0.71 | | | 1.96, **4.43, 3.43** |
| `261a0dd` | 0.57 to 0.71 | 1.63, 1.71, **2.62** | 1.29, **2.22, 2.27** | **2.12, 4.03, 2.46** |
| `02367c4` | as slow, and the clients' machine too | **2.14, 2.56, 2.63** | 1.89, **2.26, 2.44** | **2.03, 2.58, 2.37** |
| `0038c79` | 0.38 to 0.80, on busy hosts | **2.05, 2.62, 2.56** | **2.04, 2.32, 2.40** | **2.98, 3.02, 4.21** |
| `668c3ea` | 0.30 to 0.64; the clients' 0.69 | 1.99, **2.85, 3.14** | not run | not run |

The control took 38% more CPU time than the same code had on the first set, so the rows do not compare the code. The blackouts of `02367c4` with 7 voters also ran 0.3 to 0.6 s longer, as its plan was rebuilt from logs.
Only the runs in [backlog.md](../decisions/backlog.md) set builds side by side on the same machines.

One failed probe of a live leader made `watch` report 1.33 s for the 1.71 above, since it split the time for which a majority was up. That was a way for the suite to pass wrongly,
so both later checks also timed each blackout from the opening of a majority's ports.

A node now counts as down only after two refusals or ten silences in a row, and from the first of them. A failure for want of descriptors or ports on the watcher's machine counts for nothing.
A downtime ends 50 ms after its last such try, or at the next try if that is sooner, so a stalled watcher adds nothing either. Every downtime thus lies within one that the old rule gave.
The price is that a silence of under half a second excuses nothing unless `--faults` names it. A try lost just as a long silence ends still adds its 50 ms, as nothing tells it from the rest.
The report also has a line for each outage, with the moment when the majorities came back, the writes that waited, and the worst wait.

## A distant leader

With the leader 80 ms from the clients, a write needs 160 ms, but p99 at 25,000/s was 291 to 399 ms. I blamed
the read barrier, and then the SDK's window. It is mostly TCP. Runs of 15 s:

| congestion control | 12 connections | 64 connections |
|---|---|---|
| BBR | 291, 397 ms | 399 ms |
| CUBIC | 189 ms | 280, 352 ms |

## Bugs in the suite

- **A node left dead after a full disk.** Seed 102 showed an outage of four minutes. A node was still
  exiting on ENOSPC when its space came back, so the driver counted it as up and never restarted it,
  while three others were wiped. The driver now watches such a node for 2 s. An independent
  review of the change found it as strict, and pointed out that a panic passed for a clear stop; it no longer does.
- **The first fault could strike an empty ledger.** I noticed because the planted missing sync went
  uncaught, and added a second of load before the first round. It still went uncaught: I had removed the
  wrong sync. The lead-in stayed, since a blackout of an empty ledger has nothing to lose.
- **A new member that knew no live node.** Seed 105: its one vote waited 90 s, because every founding node had
  been switched off. The manual says that such a profile needs a seed, and it now gets one.
- **A check with nothing to judge.** The traffic hardly ever drew a "not now", so a review, and not the suite, found one
  that named too late a position. Writes sent too early now draw them: 71,000 in the last check.
- **Ports.** Five runs died with "address already in use" on machines that pick ephemeral ports from
  16384, where the proxies took the ports of nodes that were not running. Local networks now stay below that.
- **An auditor that knew no live node.** Seed 12 with `--office`: the export failed after nine changes of nodes, as the new member's vote
  had. It gets seeds too, and the same seed then passed.
- **The books were laxer than the ledger.** They let the first of two parties accept an amendment whose cap had been overtaken by
  honours, since the manual said only that something must be pending. The ledger refuses that for good, and rightly.
- **Three ways to pass wrongly,** found by reading the suite again. Both sides of a race could be refused, since each was allowed to lose.
  A node that ended by a signal or with status 0 was restarted in silence. And of two certificates for one checkpoint, the second
  was dropped unchecked if it had the same last signer, which mattered little until clients began to assemble their own.
