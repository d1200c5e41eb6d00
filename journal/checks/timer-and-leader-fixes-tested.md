# Denials in parts, timers, links, overdue leaders and clean stops

This is an independent test, by a model, of commits 5595ad39 and 5c727b6c (0.5.0), which have the same code for nodes and clients. It took under half an hour, and found no new bug that repeats.
No saved write was lost, and no history forked. The list of promises is that of the earlier tests.

The last record ran on a4c37b7b. The expected changes to admission and to a node's start had not landed by the end, so **they were not tested**.

## The records

An earlier test's driver recorded every call to unchanged node processes, and its unchanged checker judged the records. Two sources of faults ran at once, on six cores of a busy machine.

| voters | faults, besides kills, clean stops, pauses and cut links | calls | elections | changes of voters | result |
|---|---|---|---|---|---|
| 6 in three regions | lost and old disks, splits, two more faults at transitions | 45,642 | 25 | 5 | Four judged calls were late, with waits of up to 2.7 s. See the leads. |
| 6 in two regions, with three nodes on 0.4.0 over the run | narrow links | 26,781 | 14 | 7 | Six abandoned writes were saved behind later writes on their records. See the leads. |
| 12 | lost and old disks, splits, two more faults at transitions | 28,572 | 17 | 4 | Everything held. The worst wait was 0.46 s. |
| 4 in three regions | 1% of datagrams lost, and calls with 25 dependent denials | 22,377 | 19 | 0 | Two writes of such a call took up to 2.6 s, which is `dependent-denials-take-round-trips`. No other call was late. |
| 6, on a4c37b7b | lost and damaged disks, splits, two more faults at transitions | 38,068 | 23 | 3 | Everything held. The worst wait was 0.62 s. |

Every other check held. The records could not judge the peak rate, a year's size, power cuts that drop unsynced data, wrong clocks, a dishonest node, gateways, buckets or recoveries.

## Directed runs

All had four voters.

| change | what ran | result |
|---|---|---|
| a0157630, denials in parts | A new load mixed valid, denied, refused and abandoned writes on shared records, with up to 100 ms of delay. Some runs killed and paused leaders, with nodes or with clients of 0.4.0 too. | Over 200,000 saved writes kept their order on each record and in each call. The worst wait was 1.1 s. |
| 30b159ba, clean stops | 266 SIGTERMs under load, often at all nodes or just after a start, and 24 at a wiped voter that was taking a snapshot or catching up. | No stop failed or took over 3 s. All 60,247 saved writes of those loads read back. |
| c5a0651b and b94d06a1, links and detours | Large packets dropped, TCP dropped while UDP passed, UDP lost, policed or blocked one way, 20% loss, and resets. | Clients that could reach the majority kept the bound, but for one run with resets. |
| 872a950f, overdue leaders | Floods on equal lines of 10 to 100 Mbit/s with queues of up to 400 ms, and a leader that was paused for 220 ms of each 300. | No election, and other members waited at most 1.3 s. |
| a62f0d15, the shorter wait for a verdict | Calls of 1 to 3 MB at a node behind 3 to 10 Mbit/s. | They were late, or timed out, on 485f48ad too. That is `full-link`. |

Only the records covered 9a6f20b4. No run had the liar of 672f7a2e, or was shown to fill the leader's log for 33224db1.

## Finds

None.

## Leads

- **Resets at a needed voter.** With three of four voters up, 1% of one's TCP packets were answered with a reset. In one of seven runs, writes waited for all 10 s of the fault, over 28 terms. The other six, and six on 485f48ad, had waits of at most 0.6 s.
  The leader resigns as soon as a needed link closes, though that is back within about 50 ms. Perhaps the tail then outgrows what one link carries before its next reset.
- **A late copy beside 0.4.0.** The six writes of the second record came from a member whose own node ran 0.4.0 behind a narrow line. Their path was not traced. The page on the wire protocol excepts such an entry node, but the SDK's page says "never behind" with no exception.
- **The first record's late calls** came together, during a change of voters, just after two new voters had restarted. The cores were 4 to 6% idle, partly through this test's other runs. They were not traced.
- **The wait for a verdict ignores a request's size.** At 6 Mbit/s, two calls of 1 MB took 2.5 and 3.3 s, against 2.0 and 1.7 s on 485f48ad, and the node sent about 40% more. At 10 Mbit/s there was no clear difference.
- **Floods without UDP.** On lines of 10 Mbit/s, one member's flood of large records held others for up to 3.7 s, and 6.2 s on 485f48ad. It is akin to `narrow-without-datagrams`.
- **An export moved the lead.** On lines of 10 Mbit/s with queues of 300 or 400 ms, an export by the leader's owner cost one term in each of four runs, two of them on 485f48ad. No write took over 0.6 s. It may be the intended move to a nearer voter.
