# One copy of a backlog for each region

**The problem.** After an outage of 12 s at 25,000 writes/s, with 12 voters and 100 Mbit/s between regions, [new writes had waited 4.2 and 7.4 s](backlog-at-the-peak.md). The target is 2 s. They now wait 2.3 to 2.8 s, so **it is still missed.**

```sh
tidewater-faults regions DIR --scenario long-outage --timed --mbit 100 --outage 12s --voters 12 --rate 25000 --batch 200 --duration 1s
```

We had suspected the wider window for old writes and the 32 excerpts. A traced build then counted each sender's bytes on each pipe, ten times a second. Excerpts took 10 to 27 Mbit/s.
But the pipe to the farthest region was offered up to 245 Mbit/s, because it carried two or three copies of the entries. Each copy had a link of its own, which began at 150 Mbit/s.
The overflow cut the relay's link to 7 to 20 Mbit/s, and the region's verdicts and excerpts waited behind the entries. So the suspected commit was never reverted.

## What each change gained

Each row includes those above it, and is one traced run on 16 threads, which were all busy. The figures are noise beside the differences, so only the traces show what a change did by itself.

| cause | change | what the trace showed afterwards | new writes, s |
|---|---|---|---|
| | none | The bound broke again 4 to 7 s after the outage, with waits of 2.8 and 3.7 s. | 2.79, 2.57 |
| A lagging voter doubted its leader, most likely for heartbeats lost on the full pipe. It foraged from a far voter, over that same pipe. | A voter forages only from one whose pong says that it doubts the leader too. | No packet was dropped after the first 3 s. The region caught up in 4 s, where it had taken 7 to 10 s. The late second break was in no further run. | 2.55 |
| The leader did not yet know the far voters for neighbours, and sent each a first window of 1 MiB. | The first ping on a link names the sender's neighbours. | There were two or three first copies, where there had been four. | |
| A link's first 64 KiB went by TCP, which needs three round trips for them. The lane's datagrams waited for those. | The first connection carries 8 KiB. | We did not tell this apart from the row above. | 2.94 |
| A request that repeated one stray was a fence with a late expiry. It held up the member's other requests that shared a write with it. | A fence expires as early as it can. | Under 6,000 writes were cut short, where 34,000 had been. | 4.28 |
| In that last run a voter that lagged behind its neighbours was fed over its own link, which overflowed the pipe again. | Its entries go through the region's relay. An unmeasured node is also taken to be 200 ms away, not 40, when neighbours are named. | One link carried nearly all entries, and its limit stayed at 59 Mbit/s or more. | 2.18 |

All of them together were timed against the commit before, in turns, on a machine of 32 threads that ran nothing else.

| | new writes, s | every write, s | the threads' wait for their host, s |
|---|---|---|---|
| before | 9.07, 2.82, 3.59 | 9.48, 2.48, 4.14 | 14, 11, 3 |
| after | 2.75, 2.72, 2.27 | 2.76, 2.79, 2.46 | 1, 5, 4 |

The first two runs of the old code had a starved host, which favours the new code. An outage of 60 s, links without datagrams, and separate machines were not run again.

## What is left

This is the slowest new write of the run that took 2.18 s.

| s | |
|---|---|
| 0.24 | TCP, TLS and the greeting take three round trips of 80 ms to the second region. |
| 0.3 | The pre-vote and the vote take one more each, and the client must hear of the result. |
| 0.7 | About 100,000 writes count as new at once. They are those of the last 1.5 s, and every old write on a busy key that a new one follows. The link takes them in about 0.7 s, so the leader turns some away after 400 ms. |
| 0.4 | The requests that followed those come back cut short, and the chain leaves again. |
| 0.5 | The second copy commits. |

**Tried, and not kept.** We let a batch that comes in a term's first 500 ms wait 1 s for room on the links, which should save the last two rows. Its one run gave 2.31 s at a load average of 80, which shows nothing either way.
It also tells clients "busy" later on a link that really is narrow, which a test forbids. It is the first thing to measure again.

## Every write of a 10 s outage

Nothing here was aimed at that target, and it is still missed. With six voters, no limit on the pipes, 16 threads and a load average of 54, one run took 2.48 s, and new writes 1.57 s. That build had the change that was not kept.
The leader stood after 0.45 s, appended 310,000 writes in 1.8 s, and the last receipts took 0.2 s.

The trace has one lead. The largest backlog entered at the leader's own node, whose window for old writes is the narrowest, since its round trip is zero. That client still held 16,000 writes at 2.06 s, and the leader's queue was empty at 2.13 s.
A wider window there might save 0.1 to 0.2 s. It was not tried.
