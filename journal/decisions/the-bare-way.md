# A queue excuses no slow way

**The problem.** An independent test found two ways in which a delay that grows gradually broke the bound, and the fault suite's `creep` a third.
In each, a rule took the delay for something that is worth waiting out. We logged each client's view of its nodes five times a second, and each follower's view of its leader.

| what turned slow | the rule that waited it out | worst wait |
|---|---|---|
| the links between the leader and one region | The links took the delay for a queue, so the nodes said that their path was full. Their clients then never probed a distant node. | 7.3 and 8.1 s |
| a client's path to its node | Bytes were always on their way, as in an upload, so the stall began afresh at each tick. | 3.8 s |
| two of six voters | The leader made one of them a relay, since its delay had become its usual round trip, and its neighbour seemed tardy beside that. Every commit needed the neighbour. | 2.4 to 4.8 s |

Looking for more, we let the delay creep on the modelled lines. The rate limit then fell for as long as the delay grew, which held entries up for 13 s.

## The client's rule

A queue is a reason to stay because it would go along: the client's own line, or the path between two regions, carries the writes to any other node too.
But a queue of writes does not delay what has no writes ahead of it. So while either excuse holds, the client times the node's *bare way*.
That is a ping on an idle connection, plus the round trip that the node's link to the leader has just measured, which now comes in the Pulse.

It leaves the node if another has just confirmed a read in good time, and the bare way takes 300 ms more than one and a half times that.
A pipe that is shared delays the other node's read as much as the bare way, and so moves nobody. Only a node that could win is probed, so a full path with a short queue gets no probes at all.

| option | why not |
|---|---|
| Compare probes, as for a node with no excuse. | A node behind a narrow link trails, so its probes take seconds while excerpts answer its writes. Its clients would cross the full pipe. |
| Send the late writes by another way too, and keep the way that answers first. | One client's TCP wins against the paced links. It would be served, and its region would [never catch up](../bugs/links/full-link.md). |
| The node stops saying "full" while its pings are late. | That also happens just as a shared pipe narrows, when leaving does most harm. |
| Take the kernel's round trip for the connection. | It shows nothing beyond a proxy, or outside Linux. |

These were weighed and not built. The rule made none of the older ones needless: they decide sooner, where no queue is claimed.

## The leader's rule

A follower is no relay while each of its last four answers to heartbeats has taken 125 ms longer than any of a neighbour's. That compares the answers themselves, and not each with its own past.

Our first form went by the last answer alone, in place of the rule for a way back that turns slow suddenly. On a line that loses 70%, a write then waited 2.67 s in `TestALeadersBadLineHoldsNoWriteUp`. So that older rule stays.

The trace of that run also showed a client with a backlog moving to the slow voter, unproved. That is meant for a near node while the client is at a far one, and now applies only there.

## Three more causes

Repeated runs of `creep` and new seeds of the simulator found these, after the rules above.

| what held the write | worst wait | fix |
|---|---|---|
| The leader excused itself just after a trial had passed. One late wake-up of 50 ms does that for a second, so on a busy machine the excuse hardly ends. A new leader's backlog does it too. | 3.4 s in the trace, 5.5 s in the simulator | An excuse counts only while the leader's answers are less than 500 ms later than usual. |
| A trial waited for a second voter that was turning slow. Its answers kept coming, each for an older ping, so it passed for in touch. | 2.66 s, in one seed of 700 | The ballast goes to the others once that voter's last answer was late. |
| A relay heard the leader well, and reached a needed neighbour ever later. The patience with that neighbour grew with the delay. | 2.2 s, in one seed of 400 | While a commit is overdue, an idle voter that waits 500 ms longer than its relay is sent the entries directly. |

The first fix broke half of `TestNodesThatAreShortOfTimeBlameNoLine`. That gave a hesitant leader a line far too narrow, beside a sound majority, and forbade an election though writes waited for seconds.
Its leader now has a delay of three times its pauses, and the test still fails if excuses are ignored. `TestALeadersHiccupsExcuseNoDelayThatIsFarLonger` demands the bound beyond that.

## The link's rule

After two cuts that have lost nothing and drained nothing, a link takes both back. For 10 s it lets the usual delay grow at twice the pace that it has seen.
A joiner's link still gives way.

| the delay grows each second by | the longest that an entry waited beyond it, at 2 and 20 Mbit/s: before, s | now, s |
|---|---|---|
| 15 ms | 13.6, 9.7 | 0.31, 0.34 |
| 30 ms | 8.4, 9.0 | 0.25, 0.29 |
| 100 ms | 3.0, 3.1 | 0.51, 0.46 |
| 250 ms | 1.9, 2.0 | 1.12, 1.00 |

The delay went from 20 to 400 ms each way. The old figures were still growing when the runs ended.

## On real processes

The first four rows have seven voters on real packets, and 100 writes a second. All ran on three cores, at a load average of 30 to 45.

| worst wait, s | before | now |
|---|---|---|
| a region's links to the leader grow to 2 s each way | 5.5, 7.3 | 1.06 |
| they grow to 1.5 s, and stay | 7.3, 8.1, 8.2 | 1.02 |
| the clients' paths to the leader | up to 3.8, by the tester | 0.65 |
| one client's paths to its own region | the same | 0.97 |
| `creep`, with six voters in regions | 4.8, 1.72 | 1.31, 1.57, 3.41, 1.72; but [it is still open](../bugs/links/creep-passes-for-a-queue.md#what-stays-open) |

The scenarios with pipes that are far too narrow ran three times by turns on quiet cores, with the client's and the link's rules.

| worst wait with majorities up, s | before | now |
|---|---|---|
| `too-narrow-stall`, on 4 cores | 1.61, 1.08, 3.45 | 1.95, 1.79, 2.99 |
| `slow-after-policer`, on 6 | 4.38, 1.90, 1.69 | 1.92, 1.85, 2.03 |
| `narrow-without-datagrams`, on 4 | 1.69, 2.55, 2.01 | 2.65, 3.62, 3.38 |

The last row may be worse. The new build shared its machine with four more scenarios, and the old one did not.

## A wrong guess

We took `late-under-creep` for the first find, since both had a slow follower. With only the client's and the link's rules it still had waits of 2.8, 2.9 and 4.1 s, on quiet cores.
Its links go through proxies, so no node ever called its path full. Two hundred seeds of the simulator with two slow voters of six did not show it either, since no machine there is a few milliseconds late.
