# A leader is judged by its answers

**The problem.** A leader whose uplink gained 0.1 s every 0.2 s led on, and every write waited up to 4.8 s. The same delay in one step cost 0.6 s.
Each rule diagnosed one way of being slow: a gap between heartbeats, a slow way back, a full link, or a message that had waited. A light load excused the leader unless one of those held.
And "usual" was the least of the last eight round trips, which a growing delay carries along.

**How we looked.** `TestRandomShapesOfDelay` draws 4, 5 or 7 voters, near or in regions, and a minority that has the leader. Half to all of that minority's links gain 0.1 to 3 s, one way or both.
The delay climbs for up to 16 s: evenly, ever faster, ever slower, in steps, in waves or in teeth. Clients write through the desks of the sound voters, and a write counts as saved at its first answer.
`TestRandomShapesOfDelayOnLines` does so on the production code of long links, under a light or a heavy load. The fault suite's `creep` does it to real processes.

## The rule

A follower pings its leader ten times a second, and asks for no cause.

1. An answer is late if it takes 200 ms longer than usual. Usual is at most 200 ms, or this voter's own round trip to a majority.
2. A voter with a late answer complains, unless its other links are slower too. The complaint lasts for 300 ms, and for as long as commits are overdue.
3. A voter that hears the leader well complains too, in its pongs, if the leader says that a commit is overdue. In an even set half of the voters hold up every commit, and are no quorum.
4. Once a quorum complains, the first of the late voters makes a trial. It ousts the leader if that passes, and the complaints outlast one more ping.

The leader excuses itself only for a cause that would go with the lead: a starved machine, its own queue of messages, or a backlog on a new leader's cold links.

**Deleted:** the leader's rule for slow links, with its invitation over those very links and the longer waits of that handover; the excuse of a light load, with its exception for a slow way back;
the followers' rule for messages that wait in the link, with its exception for cold links; one voter's word standing in for a heartbeat; and the pause in pings while the log is idle.

## Figures

All are from the simulator.

| | seeds | past 2 s | p90, s | worst, s |
|---|---|---|---|---|
| shapes, before | 200 | 14 | 1.55 | 8.53 |
| shapes, with steps 1 to 4, on the same seeds | 200 | 0 | 1.16 | 1.92 |
| a bad line, with 70% lost on the way out in one seed of six; the complaint lasts only 300 ms | 150 | 3 | 1.68 | 2.17 |
| it lasts while commits are overdue; half of these seeds are of that worst kind | 120 | 2 | 1.84 | 2.10 |
| and an overdue commit serves to oust, with no late ping at that moment | 120 | 0 | 1.73 | 1.98 |
| shapes, on new seeds | 600 | 0 | 1.06 | 1.82 |
| the final code, on further seeds | 400 | 0 | 1.20 | 1.95 |
| the same on the production links | 80 | 0 | 1.27 | 1.52 |

On real processes, the find's own script then had a worst wait of 0.4 s.

The slack is small between regions. Noticing takes 0.5 s, the trial 0.54 s, and the election and a commit 0.55 to 0.7 s. A trial of two round trips would gain 0.18 s, and was not tried.

## What failed on the way

- A trial sent its ballast only to voters far from the leader. One slow voter among those failed it. It now adds the others once a needed voter is out of touch.
- A trial at any time ousted a leader whose links were only working off their backlog, on a path that had widened. Under load there is still only one chance, at the onset.
- Pings stopped while nothing committed, so an idle ledger's first write found nobody timing the leader. It waited 2.8 s.
- The complaints had to last 500 ms. That was too slow for a step of 320 ms, which the deleted rule had served.
- A leader whose messages waited 250 ms in its own queue was ousted. It now says that it is short of time.

## On real processes

The fault `creep` struck the leader, or it and one more voter, twelve times in each run. The runs had 300 writes a second through proxies, on three cores of a busy machine.

| voters | code | writes past 2 s | worst, s |
|---|---|---|---|
| 5, near | as above | 0 | 0.76 |
| 6, in regions 80 ms apart; the two runs shared the cores | as above | 874 | 4.53 |
| the same, alone | with the two changes below | 2 | 3.16 |

With two of six voters slow, the complaint of each other voter is needed. In the second run one trial passed and ousted nobody, and another was dropped or failed. The logs do not say why, and we infer a moment's noise.
No second trial was allowed past the onset. So a voter whose last ballast arrived in time may now try again, and its other links count as slower only by over a quarter of the leader's delay.
`TestATrialThatHasPassedInVainIsMadeAgain` fails without the first change.

The two late writes of the third run were not traced. Later runs showed that the leader can [make a slow voter a relay](the-bare-way.md).

With five voters at 500 writes a second, `lossy`, `policed` and `reroute` each kept every promise in one run. Two runs of `narrow` had no election, and worst waits of 2.27 and 0.71 s, against 1.54 s in one run of the earlier code.

**Cost.** An idle follower sends ten more pings a second. A leader behind slow links loses the lead by an election, and not by a handover.

## Tests that had to change

Three stories stood for overload by delaying only the leader's links, under a light load, and forbade an election. That is this very bug, cut off at 0.25, 0.7 and 1.25 s.

| story | now |
|---|---|
| "leader's messages queue" | It demands one election, with the same limit on the wait. The new "everyone's messages queue" forbids one. |
| `TestBurstOverColdLongLinksCausesNoElection` | The trial's links are as cold as the leader's. The new `TestBurstOverIdleLinesCausesNoElection` sends 8 MB over the production links. |
| `TestLeaderDoesNotTakeACrowdedPathForSlowLinks` | Answers are slow between all regions, as its comment had always claimed. |

The story of voters that gave way now lets them campaign. A story of clocks had n1 win an election by luck, and now elects it.

## The death watch stays

A study found no gain from it in the scenario `failover`, whose nodes are small. We killed a process that held a socket and some memory, three times each, and timed the socket's closing.

| memory | ms until the peer knows |
|---|---|
| 300 MB | 47 to 59 |
| 1 GB | 196 to 223 |
| 2 GB, as a voter has at the peak | 403 to 497 |

So without the watcher, a real leader's crash would be noticed only by its silence, after 300 ms. [With it](failover.md) that takes 3 to 8 ms.
