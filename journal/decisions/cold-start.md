# The drain after a cold start

## The question for separate machines

With enough processors, modelled by a slow clock, the backlog of a 10 s outage drains in 1.55 s, and no new write waits over 0.76 s. On separate machines 0.5.0 took 3.9 to 6.1 s.
One machine cannot show where that time goes, since it lacks the cores for twelve voters at that rate, and its caches survive a node's death. So we trace twelve voters of 8 cores and three generators, on a machine each.

## What we measured

The voters were in three regions, 80, 160 and 180 ms apart, at 25,000 writes/s. All lost power for 10 s, eight times, so about 270,000 writes waited. The second set of machines had older processors.
Times are seconds from the start of the processes, and ports opened after 0.2 to 0.3 s. No answer was wrong or unknown.

| machines | larger requests | a leader stands | the last waiting write | the worst new write |
|---|---|---|---|---|
| first set | yes | 0.80, 0.76 | 2.90, 3.58 | 2.07, 1.52 |
| second set | yes | 0.90, 0.81, 0.74 | 3.33, 3.47, 3.23 | 1.80, 1.76, 2.04 |
| second set | no | 0.69, 0.76, 0.79 | 2.85, 3.33, 3.41 | 1.29, 1.76, 1.98 |

That still breaks the bound, and `peak-backlog` stays open.

## Where the time goes

- **The election is near its floor.** A node replays 20,000 to 40,000 entries in 0.14 to 0.36 s. Links then take two round trips, and pre-votes and votes one each.
- **The rest is capacity.** The whole backlog is at the leader 0.3 s after it has won, and its queue is not empty until the end. It saved about 160,000 writes/s in its first 0.6 s, and 280,000 after that, or 165,000 overall on the older processors. The leader and the followers each kept 4 to 6 of their 8 cores busy, and a generator under 3 of its 4.
- **The links' ramp does not bind.** The rate followed the link's limit so closely that we first took the limit for the cause. But the limit is set to 2.5 times what has passed, so it was the effect.
- **Age costs little.** In one run the leader turned 70,000 writes away after a second in its queue. They were back before it ran out of work.
- **Refusals in the far region are the tail.** Its nodes trailed by up to 200,000 entries, and once one took none for 0.8 s, for a reason that we did not find. Excerpts answer saved writes meanwhile, but a refusal waits for the node's own state. That added 0.5 and 0.9 s on the first set of machines.
  A second opinion now goes to the leader if the neighbour trails. A refusal at an entry node that trails still waits. It could be put to two far nodes instead, which we did not build.

We did not separate cold caches and tables of keys from the rest of the slow first 0.6 s.

## Larger requests

In [this patch](cold-start.patch), once a client's oldest write has waited 300 ms, its new writes share a request for an eighth of that age, and at most 60 ms. With ten cores for four voters and their clients, that took a drain from 3.0, 2.6, 3.0 and 3.0 s to 2.4, 2.4, 3.0 and 3.0 s.
On the separate machines it gained nothing that three runs can show. We first kept it for machines that are short of processors.
But it also delays new writes by 60 ms wherever every answer is slow, with no backlog at all: `TestWaitsThatOthersCauseDoNotChokeAClient` then failed one run in ten. So we took it out.
