# Slow or lossy links at a minority made writes late (partly fixed)

**Found by.** The fault suite's `mixed` and `ahead`, in the check of 0.2.0. A model traced them on real nodes, with stamps in the client, the desk and the leader.

**How it showed.** Waits of 2.2 to 4.5 s at low rates. With the leader's links 55 to 300 ms longer each way, or losing 15 or 28%, they were up to 3.6 s.

**Where the writes waited.**

| place | cause | fix |
|---|---|---|
| At the entry node, up to 1 s, and then "busy" | It went by the least round trip of 8 s. Once verdicts took 50 ms longer, a member got 64 writes in each round trip. | It goes by the present trip. A follower pings its leader every 100 ms while there are writes. |
| In the leader's log, about 1 s | A lane counted as stuck when its reports were late on their own way, and was fed no more. | That lateness is allowed for, unless the path overflows. |
| Under a slow leader, 1.8 s | The request for a trial took the slow way. | [The followers decide](../consensus/narrow-leader-leaves-late.md). |
| The same, for good | A leader whose links took nothing had few entries in flight, and so blamed no line. After two resignations in a minute no trial was made. | Links that take nothing count. So do trials under a leader that has done well for a second. |
| In the client, on busy keys, for four to six commits | The leader cut a request short if a later write of it on the same key was a duplicate (rule 2 in `state/overtake.go`). That cost a second commit, and the request behind it waited for both. | [Fences](../load/outage-backlog.md#fences). |

Without rule 2, three of the four runs below pass. It stops a stray copy of a write that has ended in doubt, which `TestOrderAndResultsHoldThroughEveryFault` demands and the manual does not promise.
So it was left in at first. It now applies only where a client has dropped an earlier write from a request.

**Runs.** The worst wait with majorities up, in seconds, on 6 cores of a busy machine. Each figure is one run.

| seed | before | first fixes | all fixes | and without rule 2 |
|---|---|---|---|---|
| 430078 | 2.34; 2.88 on 3 cores | 2.07 | 1.92* | |
| 420001 | | 2.68 | 2.45* | 1.44 |
| 430028 | | | 3.18* | 1.47 |
| 430032 | | 1.72 | | |
| 430060 | | | 1.83 | |
| 430052 | | | 2.88† | |
| 430016, 13 voters | | | 11.16* | 13.02 |
| `retire`, 13 voters, 1,000/s, 410003 | | | 3.02*, 2.69 | 4.28†, 1.55 |

\* The simulator ran on the same cores, at idle priority. † By mistake two runs shared the cores.
430016 is open, and no fix was tried. Both worst waits came while five wiped nodes caught up on the same 6 cores. The nodes looked starved: the driver stalled for up to 476 ms,
and a resignation took 1.3 s to be seen. It has not been run on more cores, nor before catching up came to check every signature. 430066 and 430080 were not run.

With only the leader's links impaired (5 voters, 3,000/s) the worst was 3.58 s before, and 2.83 and 4.38 s with two drafts. With the third draft and without rule 2 it was 2.02 s, for one write.
With all fixes, 7 voters and 1,000/s it was 2.23 s, for two writes. 1% loss and a pause of 300 ms at the leader caused no election there.

**Wrong guesses and failed attempts.** The leader's hold on the lead was taken for the whole cause. The present trip alone left 2.2 to 2.8 s, and so did the followers' trial, since most late writes were on busy keys.
A draft that tried a leader whose messages were only late one way, under a light load, broke two stories of overload. The leader now says when it would blame no line itself.

**Test.** `internal/lab/sim/late_test.go` and `TestReportsThatComeLateMakeNoLaneStuck`. The script `slow-links` stays.

**Cost.** Ten more pings a second from each follower while there are writes. A desk sends more to a leader whose pings are late for a queue.

## With fences

Every run since, with the worst wait with majorities up, in seconds. Each had 4 cores of a busy machine. Only 420001 has passed three times.

| seed | 5efb4a1 | with [fences](../load/outage-backlog.md#fences) | and with the [joiner's fix](../consensus/joiner-between-two-feeds.md) |
|---|---|---|---|
| 430078 | 2.14‡ | 1.30‡§, 1.26‡, and one that was stopped once its joiner had stalled | 1.49, 1.43 |
| 430028 | | 2.76‡§ | 2.29 |
| 430032 | | 3.22‡§ | one, stopped after 25 s to free its cores |
| 430052 | | 4.22‡§ | 1.66 |
| 430060 | | 2.20§ | |
| 430080 | | 2.11§ | |
| 420001 | | 1.37, 1.47, 1.59 | |

‡ A joiner never caught up, which broke `recovers`. § Tests ran on the same cores. Both worst waits of 430028 came after an outage that left 15,000 writes, with two nodes wiped. The script `slow-links` now plays that seed.

## With more cores

These are all the runs, at b48a58d, on a machine whose other 8 cores were busy. Every promise held in each. An earlier run of 430016 was stopped within seconds, to free its cores.

| run | cores | worst wait, s |
|---|---|---|
| R 49: `retire`, 13 voters, 1,000/s, 410003, for 40 s | 24 | 1.23, 1.26, 1.30 |
| R 48: 430016 | 24 | 1.01 |
| R 48: 430066 | 24 | 1.24 |
| R 17: 430035 | 8 | 1.00 |
| R 46: 430028 | 8 | 1.69 |
| R 46: 430078 | 8 | 1.37 |

So the 13 s of 430016 was want of cores. R 49 has not been run at its own rate of 25,000/s.

## With the new pacer

The script's nodes are behind proxies, so their links use strands and not [datagrams](../../decisions/datagrams.md). On 16 shared cores it held at a load average of about 20, with a worst wait of 1.5 s.
An earlier build gave 6.4 s at 75. At 150, the old pacer and the new both gave 18 s, side by side. So the want of cores stays open.
