# A firewall that thins out only UDP stalled writes

**Found by** [a check of the datagrams](../../checks/datagrams-and-consensus-tested.md), on real processes: four voters, 80 ms apart, at 1,000 writes/s.

**How it shows.** For 7 s each machine let in 100 datagrams a second, as a guard against UDP floods may, and all of TCP. Writes waited until the limit was lifted, and up to 8.6 s. On release 0.3.0 the worst wait was 0.2 s.
A limit of 200 gave 6.9 s, and one of 400 gave 0.5 s. A limit of 1,000 at 5,000 writes/s gave 6.3 s.
A path that began to drop only datagrams over 1,280 or 576 bytes cost 2.4 and 2.5 s, once.

**Cause.** A link leaves its datagrams only when none arrives, or no large one. While some do, it takes the path for narrow, and never learns that its strands have room.
When only large ones are lost, the pacer has cut the limit far down before the strands take over, and the limit then climbs by careful steps.

## What was tried

Each attempt moved the link to its strands, forgot the pacer's cuts, and went back to datagrams at the next cut. None was kept. Those that ended the stall seemed to harm paths that are narrow for all traffic, which `TestFullLinks` covers.
The runs are few, and the load average was 30 to 70.

| when the link moves | worst wait at 100 datagrams a second, s | with large ones dropped, s | paths that are really narrow |
|---|---|---|---|
| never (today) | 8.6, which is the whole spell | 2.4; 2.5 | `TestFullLinks` passed 2 of 3 runs on crowded cores. Its case with a backlog passed 2 of 2 on quiet ones. |
| Over a quarter of the bytes are lost for two round trips and 300 ms (three variants). | 1.5 to 2.1 | 1.6 to 2.3 | Links that share a policer lose as much. One of two runs of the test failed, and `policed` with seven voters took 3.6 s against 1.6. |
| The same with three quarters. | 8.8 | 1.5; 2.8 | One link moved by mistake in two runs. |
| A datagram that repeats a lost shard gets a twin on an idle strand. Ten such datagrams are lost, and no twin. | 1.8 | 1.7; 1.8 | No link moved by mistake in two runs. Yet the case with a backlog failed 3 of 3 on quiet cores, with waits of up to 3.0 s. |
| The same, but twins only after a shard's second loss. | 3.0 | 1.9; 2.0 | The test passed 1 of 3 runs, in turn with those of the first row. |

Twins told the two kinds of path apart best. We did not find out why they do harm. Two suspects are that asking a strand charges its resends to the pacer, and that a late twin upsets the pacer's count of bytes.
They also missed a limit that is only a little under the load (5.7 s at 5,000 writes/s), since the pacer then ends the losses.

## The fix

The fifth attempt asks TCP once, and keeps that apart from the link's own traffic. When 7 of the last 32 datagrams with shards are lost, two reports in a row show losses, and no queue explains them, ten packets of ballast go on a spare strand.
They leave while the path is still being overrun, so a policer of all traffic drops some. If TCP loses none, the link uses its strands for 5 s, or until their first cut, and its limit starts afresh. That time grows fourfold at each repeat, up to ten minutes. (The runs below had ten minutes at once.) Otherwise it waits 5 s before it asks again.
A pipe with a queue gets no ballast at all, and the pacer never counts any.

Each figure is one run of `regions` with such a limit added, at a load average of 40 to 60. The first three rows had four voters, 80 ms apart.

| | worst wait, s |
|---|---|
| 1,000 writes/s; 100 datagrams a second; 200 | 0.94, 0.89; 0.78 |
| datagrams over 1,280 bytes dropped | 0.78 |
| 5,000 writes/s; 1,000 datagrams a second | 0.95, 1.03. It was 2.6 while one late report passed for a queue. |
| the cases of `TestFullLinks`: far too narrow; behind a backlog; a policer | 0.79, 0.94; 0.84, **2.05**; 0.75, 1.64 |
| `policed` with seven voters | 1.88, 1.83 |

In the last two rows links spent under 1% of their time on strands.

**Cost.** On a line that loses a fifth of all packets, the ballast passes by chance once in ten tries, and the link then uses strands until their first cut. That was not run. For up to a minute after a route has grown longer, its delay passes for a queue, and no ballast is sent.

**Tests.** `TestAFirewallThatAllowsTooFewDatagrams` and `TestAFirewallThatBeginsToDropLargeDatagrams`.
