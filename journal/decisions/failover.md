# The worst wait when a leader fails

## The problem

The regions are 80 (A–B), 160 (A–C) and 180 ms (B–C) apart, and the leader is in A. A write should wait at most 0.6 s when the leader dies, 0.9 s when it goes
silent, and 1.2 s when its region is cut off, also while a vote retires 3 of 7. The release took 3.1, 2.3 and 3.2 s on real machines, much of it in draining.
[elections.md](elections.md) has the earlier work, which aimed at 2 s.

`TestFailoverBetweenRegions` times each write from its entry node to that node's commit. It deals the names out over the regions at random, since names rank
campaigns. It has no bandwidth and no CPU, so it shows the election alone.

## The budget

For a write from C, in ms. It left C 80 ms before the fault.

| | already under way | notice | pre-vote | vote | first commit, at C | sum | simulated worst |
|---|---|---|---|---|---|---|---|
| dies; a neighbour wins | 80 | 0 | 80 | 80 | 160 | 400 | 407 |
| silent | 80 | 300 | 80 | 80 | 160 | 700 | 705 |
| region cut off; B wins | 80 | 340 | 180 | 180 | 90 | 870 | 937 |
| dies, and the four that stay are in A, B, C and C | 190 | 40 | 180 | 180 | 180 | 770 | 773 |

The last row is for a write from B.

## Each change by itself

Worst of 40 to 60 seeds, in ms, with 7 voters. Thirteen were within 10 ms of seven at the start and at the end. Each row adds to the one above.

| change | dies | silent | region | the same while 3 of 7 retire |
|---|---|---|---|---|
| at the start | 574 | 1,071 | 1,352 | not comparable: the test then struck an heir too |
| A follower waits 300 ms, not 500. | 573 | 866 | 1,146 | 913, 1,199, 1,201 |
| The heir gathers pre-votes while writes go on. | | | | 838, 1,197, 1,349 |
| Every node assembles certificates ([a separate change](certificates-everywhere.md)). | 496 | 795 | 1,015 | 787, 1,083, 1,308 |
| Campaigns rank by nearness to the lost leader. | 407 | 705 | 937 | 657, 953, 1,308; in 10 more seeds 773, 1,063, 1,363 |
| Voters give up a candidate that is out of touch. | | | | 773, 1,063, 1,228 |

**300 ms** is a stall of 150, a heartbeat of 50, jitter of 20, and the 50 by which voters end their loyalty early, with 30 to spare. It broke two scripts, and both were real faults.
Nodes that are all paused and wake 250 ms apart now elected: a node's own pause restarts its count, once. And a voter campaigned before it knew whom it could reach, since the first pings
are due only at 280 ms: it now needs answers on time, and the timers of doubt wake the node, where they had been up to 50 ms late.
With 1% of messages lost, 20 ms of jitter and a stall of 150 ms about every second, half of them the leader's, 30 simulated minutes cost no election, for 7 or 13 voters. That test loses
single messages, as a link with parity does at worst. We have not run 30 minutes on real packets.

**Passing the lead** stopped writes for a drain, an invitation, a pre-vote and a vote, and a leader that died in the drain added a whole election. Now only the vote is left. By itself that moved the worst case
little, because other seeds were as bad. It made the cure for slow links possible.

**Nearness.** By name alone, a neighbour of the dead leader gave way to a campaign that had begun 40 or 80 ms later and further off. Two mistakes on the way: a node that still heard the leader claimed a
distance of 0, and after a long outage the returning neighbour outranked those who were ready. So the distance counts for 1.5 s only.

## The gap that remains

While 3 of 7 retire, the goals are missed in about one seed of five, by up to 0.17 s. In each that we read, the four that stay need all three regions. The parts:

- Up to 190 ms were spent before the fault, since a third region's signature travels through the leader. Sending it directly would save 30 to 150 ms. That is the largest part that is not distance.
- The pre-vote takes 180 ms. We let a later voter's own request count as its pre-vote for an earlier, better campaign, which makes it one way. The p90 fell from 653 to 619 ms and the worst stayed at 773. But the
  worst of `TestRandomCuts` rose from 1.39 to 1.71 s, and that of `TestInRegions` from 1.02 to 1.20 s. We did not read those; we take it that two campaigns counted the same offers. Dropped.
- Without any pre-vote after a closed connection, one reset link would depose a leader. We did not build that, nor a successor that the leader names in advance.
- A region that is cut off just after it has passed the lead within itself costs two elections.

Real links do not all fall silent at once. When the leader's are cut one by one within 80 ms, those who hear it last have the best logs and campaign last, even from C. The median is then 807 ms and
the worst 1,078, with 9 seeds of 100 over the goal. Not waiting for a worse rival that is further off left 6, and the same worst. Dropped.

On separate machines at 25,000 writes/s, all from C, the worst waits were 0.86, 1.55 and 1.47 s, in one run each. C followed the new leader 275 ms after the kill and 690 ms after the silence began.
The rest was the drain over cold links.

## Slow links

One seed of `TestRandomDelays` in 500 took over 2 s. We had thought that the leader resigned too late. In all four seeds that we read it had been *committing*, at about 800 ms a write, and
resigned 3.5 s after the fault, when its measurements lapsed. The resignation was the outage. So the rule is gone, with its timing of rounds. Such a leader now passes the lead, and serves meanwhile.

| 300 seeds | median | p90 | worst |
|---|---|---|---|
| at the start (500 seeds) | 1.73 s | 1.82 s | 2.30 s |
| with the changes above | 0.90 s | 1.54 s | 1.65 s |
| it passes, and does not resign | 0.81 s | 0.96 s | 1.89 s |
| it outlasts the second gap in its acks | 0.81 s | 0.96 s | 1.65 s |

A link that gains *d* each way leaves two gaps of *d*. Near 470 ms a leader survived the first and resigned in the second. The follower's pings show the delay by then, so it waits that much longer.

## A voter that hears only a relay

Relays raised the worst of `TestRandomCuts` from 1.39 to 2.05 s. A voter that the leader could not reach answered relayed entries. The leader then took it for a relay again and for part of its quorum,
every 500 ms. A voter that has given its leader up now sends it nothing. Of 1,500 seeds, the worst fell from 1.99 to 1.71 s.

## Heartbeats that arrive while entries do not

On real packets, a leader whose links lost up to 30% kept the lead for 7 s and committed nothing. Heartbeats now pass queued entries, so nobody found it silent. It cannot pass the lead, since
no heir can get its log. So it resigns once no quorum has taken any entry for 1 s. The cure is shown by a script; we have not repeated the real run.

## Noticing a killed leader

Linux runs `exit_mm` before `exit_files`. A bare process closed its pipe 23, 87 and 213 ms after SIGKILL, with 100, 400 and 1,000 MB.

| option | why, or why not |
|---|---|
| Huge pages | 17 ms for 1,000 MB. But it rests on a setting of the host, and Go does not ask for them for its heap. |
| A short timeout on short links | A stall of 150 ms must cost no election. |
| A second process that shares the memory, and so frees it later | It needs assembly. |
| A watcher that is told by the parent-death signal | That comes after the thread's `exit_mm`, so it is late whenever that thread is the last. |
| A watcher that dials the peers with the news | It costs a handshake, and does nothing for clients. |
| A watcher that holds copies of the sockets, and waits on a robust futex (kept) | The kernel releases that before it frees anything. |

Three nodes on loopback at 10,000 writes/s, with a leader of 290 MB, on a machine that was heavily shared. Three runs each, in turn; times are in ms from the kill.

| | a follower notices | another leads | the worst write |
|---|---|---|---|
| without the watcher | 64, 97, 80 | 76, 104, 92 | 109, 212, 132 |
| with it | 8, 3, 3 | 39, 40, 18 | 93, 84, 53 |

The watcher has 1.5 MB of its own. We have not measured a larger leader, or 25,000 writes/s on a quiet machine.
It does not help when the watcher is killed too, as with a whole container. Then things are as before.

## Which rules earn their place

We switched each rule off, and ran all scripts and 880 seeds of five kinds. Times are the worst, in seconds.

| rule | without it |
|---|---|
| giving way to rivals | 34 seeds fail, at up to 18 s |
| asking only when in touch | cuts 1.71 → 2.14 |
| pings when in doubt; when the leader pings | p99 of cuts 1.36 → 1.62; cuts 1.71 → 2.12 |
| shunning after a closed connection; counting a start once it has campaigned | resets 1.07 → 2.43; → 1.64 |
| resigning with no connection to a quorum | resets 1.07 → 1.69 |
| asking again every 25 ms | transitions 1.13 → 1.53 |
| loyalty | cuts 1.71 → 1.96 |
| the stagger | delays 1.13 → 1.59 |
| holding a worse campaign back; longer after a split; a candidate asks early; leavers rank last | the scripts of split votes fail; the first also fails a seed |
| waiting for worse rivals; a campaign counts as a resignation; a leaving leader first serves | one script each misses its time |
| a slow disk campaigns last | a new script takes 165 ms, not under 50 |
| learning the term from a pre-vote | only its own script fails, and the median of cuts rises by 44 ms. It is the weakest that we kept. |
| **deleted:** shunning a node whose answers are late, and clearing that | nothing |
| **deleted:** a third turn for several better rivals | nothing |
| **deleted:** giving up a leader whose pong says that it has restarted | nothing |
| **deleted:** giving up a candidate whose connection closes | nothing: it is out of touch too |
| **deleted:** resigning on slow links; reading a request of the last release | see above; that release no longer links |

The first four deletions were then run together on 5,700 seeds. Cuts, delays and transitions did not move, the worst of resets rose from 1.15 to 1.23 s, and that of `TestSeeds` stayed at 1.06 s.
Clearing a shaky node once it has restarted looked idle too, but without it the p90 of `TestSeeds` rose from 161 to 206 ms, so it stays.

## Who leads

A leader passes the lead after a day to the next voter by name that is as near to a majority. "As near" is half of the margin by which the lead moves for distance, so noise cannot send it back.
The operator asks with SIGUSR1. The metrics port has no authentication, and a call in the client protocol would need a rule for who may make it; whoever can signal the process could stop it anyway.

A leader at an unlisted address harms no write, now that any node forwards. But `status` said that no node led and that writes waited. It now takes the word of a majority.

## The second attempt

With a paused leader and 25,000 writes/s, the election ended after 0.47 s, and C waited 1.04 s. About 14,000 writes pile up meanwhile, and the new leader's link to B is cold:
32 strands, each with TCP's first window, carry 1,700 entries in the first round trip. C's oldest writes came last to the leader, and so stood behind all the others.

| change | in the simulator: dies, silent, region | on separate machines, paused |
|---|---|---|
| before | 407, 705, 937 ms | C 1.04, 1.04 s |
| [Excerpts](drain.md#the-second-attempt) | it has no bandwidth | C 1.09, 1.04, 0.96 s: no gain |
| Nodes forward at their pre-vote, not their vote (823f29a) | 339, 628, 946 | C 0.85 to 1.04 s, median 0.89, in six. The old leader's own clients now wait longest, about 0.99. |
| Links between voters keep 128 strands | | The first 14,000 entries commit 0.27 s after the election, not 0.41. Medians of five: A 0.84, C 0.79 s. |
| Links start at 400 Mbit/s, not 150 | | 0.24 s; A 0.82, C 0.73. Dropped, since it would flood narrow pipes. |

**While 3 of 7 retire** the four that stay may need all three regions. A write from C then needs 80 ms before the fault, 160 for the pre-vote, 160 for the vote and about 200 to commit, which is the goal of 0.6 s before any backlog.
The same 50 seeds gave these, as median and worst in ms:

| attempt | dies | silent | |
|---|---|---|---|
| Forwarding at the pre-vote | 485, 647 | 775, 945 | The worst is as without it, since every voter is in the quorum. |
| Another design: the dead leader's first neighbour stands with no pre-vote | 408, 641 | | Dropped. The worst stays, and one reset connection would depose a leader. |
| A voter asks 50 ms sooner, as the others' loyalty ends | | 775, 896 | Dropped. The worst of `TestRandomCuts` rose from 1.33 to 1.86 s, and a pause of 330 ms would cost an election. |

### Seeds that broke the bound

| seeds | cause | change |
|---|---|---|
| `TestHarsher` 30221702 (7.7 s) and 30221976 (3.0 s) | The leader had stopped taking writes for an heir, which then died. It stayed stopped until the attempt ended. That lasts five round trips, and an answer that had sat out a pause made one 1.8 s. A leaving leader never ends it. | It takes writes again once that heir has had time to stand. |
| `TestInRegions` 30207551 (2.9 s); `TestRandomDelays` 30003932, 30105506, 30106877 and 30218054 (2.1 to 2.2 s, now 1.04 to 1.13) | A follower's first ack after a partition or a gap was taken for the delay of its entries. The leader then waited that much longer to give up a relay. | The delay counts from when the follower was heard again. |

Passing over a relay whose answers have turned slow moved the p90 of `TestRandomDelays` by 18 ms and its worst not at all, and was dropped.
Then 6,000 fresh seeds each of `TestHarsher`, `TestInRegions`, `TestRandomCuts` and `TestCrashInTransition`, and 1,500 of `TestRandomDelays`, had a worst wait of 1.72 s.

### No election on poor links

On separate machines with 1% loss and 20 ms of jitter between regions, one voter was paused for 150 ms each second, and every other time it was the leader. No election came in 200 s with 13 voters
and 150 s with 7, both at 25,000 writes/s, nor in 220 s with 7 at 600/s. That is 9.5 minutes and 561 pauses, not the 30 minutes that were asked for.

**One wait was 2.04 s,** and the next worst 0.69. A pause of C's relay made the leader move to the other voter there, whose link was cold, lossy and 10 s old. Waiting 200 ms for a relay, not 125, would have
kept it. But a silent relay then costs its region 319 ms, and the test of that allows 250. So it stays as it is.

With 160 runs of the simulator's test, not 20, the lead was *passed* in 8. It had two causes, both in the rule that corrects an election by the distance to the farthest voter:

- A node's clock leaves out its own pause, so a ping that spanned one seemed 50 ms quicker, and the least of eight samples counts. Such a sample now never lowers the round trip. That left 2 of 200.
- Jitter made a neighbour seem to be in another region. It must now be half as far as the majority. That left none of 400.

## The rules and their timers, in 0.4.0

| event | response |
|---|---|
| The leader's connection closes, or it resigns or campaigns | Voters campaign within milliseconds. Those that notice together go 10 ms apart, in a fixed order. One with a slow disk, or without the whole history, goes last. |
| The leader is silent for 300 ms | The same. A voter that still hears the leader refuses pre-votes, so one bad link deposes nobody. A voter that has given its leader up sends it no acks. |
| The leader has no connection to a quorum, or none answers for 500 ms | It resigns. It waits up to 300 ms longer for a voter whose pings show that its link has just turned slow. For 5 s it waits for one that has [elected it before its stamp](../../docs/protocol.md#coming-back), and is catching up. |
| A commit has waited 1 s and a round trip for voters that answer but have taken no entry, and the others are a quorum | The leader resigns, and stays out of elections for 500 ms. The voters that have had its entries stay out for 2 s, if the rest are a quorum. |
| Its own line is [too narrow](../../docs/protocol.md#a-leader-is-judged-by-its-results), and another voter's has proved wider | The same. |
| The leader is silent for 100 ms, or as leader it hears no quorum for as long | The voter pings the others every 100 ms, not every second. So does a voter whose leader pings it. One whose answer is 100 ms overdue is *out of touch*, and answers that are 500 ms late do not end that. |
| A voter's pings to a quorum are overdue | It asks for no pre-votes, so nobody gives way to it. |
| A connection closes | The node at its other end is *shaky* for 1 s, or until it shows that it has restarted. If the other voters in touch are a quorum without the shaky, a voter gives those no pre-vote, and does not wait for them. One that says it is starting counts only once it has campaigned. |
| A candidate falls out of touch | Its voters campaign as if it had been their leader. |

### Choosing among campaigns

| event | response |
|---|---|
| Campaigns overlap | They rank by log. With equal logs, the voter that was nearer to the lost leader comes first, for 1.5 s. Then a voter that stays comes before one that leaves, and then the lower name. Each request carries all of this, so every voter ranks them alike. A *turn* is 50 ms, a sync, and the round trip to the farthest voter or rival in touch. A voter that has met one campaign refuses a worse its pre-vote for a turn. |
| A voter has its pre-votes, and rivals that are in touch | It stands once the worse have given it theirs, or after a turn. It waits two turns for a better. |
| A voter with no leader grants a pre-vote, or is asked for one while it campaigns | It enters the asker's present term, and its own campaign goes on there at once. |
| A voter that has given its leader up grants a pre-vote | For a turn it puts that leader's entries aside. Late ones would make its log longer than the candidate's, and void the vote. |
| A candidate has not won after a turn | It asks for pre-votes again. Voters give none for 125 ms and a round trip after their vote, in case another has won. |
| The vote is split all the same | A voter that has met a candidate refuses worse campaigns for twice that time, and at least 650 ms, since the candidate's other voters may be far. So only the better stands again, even if the two cannot hear each other. |

This is the worst wait of a write in the simulator, in seconds. The regions are 80, 160 and 180 ms apart, and the leader is in the first.
The time to work off the writes that have piled up comes on top.

| the leader | 7 or 13 voters | while 3 of 7 retire |
|---|---|---|
| dies | 0.34 | 0.65 |
| goes silent | 0.63 | 0.95 |
| is cut off with its region | 0.96 | 1.21 |

The last column is slower where the four voters that stay need all three regions for a majority.
