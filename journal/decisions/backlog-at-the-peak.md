# An outage's backlog at the peak

**The problem.** With 12 voters in three regions at 25,000 writes/s, every write of a 10 s outage should be saved within 2 s of a majority's return. After an outage of 60 s a new write should be, also at 100 Mbit/s.
The benchmark had given 2.3 to 2.6 s on one site. The fault suite's traffic is harder: 17% of it goes to 64 busy keys, 5% are repeats, and about 3% are refused. Between regions it gave **4.6 to 6.4 s** on a starved host, and on 16 threads new writes on busy keys timed out after 10 s.

```sh
tidewater-faults regions DIR --scenario outage --outage 10s --voters 12 --rate 25000 --batch 200 --duration 1s
tidewater-faults regions DIR --scenario long-outage --timed --voters 12 --rate 25000 --batch 200 --duration 1s --mbit 100
```

A traced build printed every client's lanes, every node's lines and the leader's queue ten times a second. Twelve voters on one machine are bound by its processors, which hides every other cause.
So most runs had **three voters**, one in each region. They have the same round trips to a majority, and about the cores that separate machines would give.

## What each change gained

Each row includes those above it, and whatever else had landed. The figures are the worst wait in seconds, with three voters on 16 threads. The machine's other threads had a load average of 20 to 100,
and runs of one build differ by 0.7 s. So the traces, and not these figures, show that each cause is gone.

| cause, as the trace showed it | change | every write | new writes at 100 Mbit/s |
|---|---|---|---|
| A fence made the leader cut short every request of its member that held a repeat, and on a busy key all do. | A fence covers only the writes that it has held. | | |
| A chain that had failed once was held, and went on at 1,000 writes in two round trips. | A request follows the next copy of the one before it, up to three times. A late pile on one key leaves together. | 2.31 | |
| The leader was idle for 0.5 s. The far node had taken its cold link for a queue, and shut its window for old writes. | That window starts wide, and goes by how much later old verdicts are than new ones. | 3.03, 2.27 | |
| 11,000 writes waited 0.7 s for their node to catch up, since their 1,300 repeats did not fit in one excerpt. | Repeats get up to eight. | 3.78 | 4.30 |
| The far node said "busy" to a new write while its link warmed. Its client left for the leader, over cold connections. | A verdict is late after three round trips, not one. | | |
| Conflicts waited 4 s for a node that trailed behind the full link. | An excerpt proves a conflict. | 2.50 | 2.57 |
| 6,000 writes on busy keys were held behind one old request, which the nodes served last. | A new request may follow an old one, which then counts as new at the entry node and the leader. | | |
| The leader put 49,000 old writes beside 42,000 new ones on a cold link. | Old writes fill only what new ones leave of the round trip. | 2.33 | 1.81 |
| A large request waited for more than the 16 that it may follow, or had used up its three chances as the nodes died. Which of the two was not told apart. | Requests that have failed whole are joined, and the loss of a node uses up no chance. | | |
| The far node held 36,000 old writes, said "busy", and its client paused. | A line of old writes may hold half of what is free, not a quarter. | 2.21; 2.37 on datagrams | |
| Only 20 to 24 writes were still late. All that we looked at were conflicts that a second node had to confirm, some twice. | A conflict comes with the entry that has won, and its proof. | 2.02, 1.90, 2.17, 1.80 | |
| The largest backlog ended alone, at 100,000 writes a second. The first repeats overflowed eight excerpts. | One line of old writes may use the leader's whole room for them, and repeats get up to 32 excerpts. The gain is within the noise. | 1.90, 1.93 with the first; 1.77, 1.94 with both | |

## With twelve voters

These are single runs on 32 threads, which the nodes share with the clients and with the process that carries every packet.

| scenario | every write, s | new writes, s |
|---|---|---|
| 10 s, clients that wait; after the first two changes | 3.00, and 4.82 and 5.28 on a starved host | 2.48 |
| 10 s, clients that wait; the machine's first run | **4.43**, which was not traced | 2.94 |
| 10 s, the SDK's default timeout, which gives up about a tenth | **2.34** | **2.33** |
| 10 s, clients that wait, six voters | **2.16** | 1.27 |
| 60 s, the default timeout | 2.44 | 1.33 |
| the same at 100 Mbit/s | 3.01 | 1.90 |

Those runs lack the last row of the table above, and the change for overload below. Five runs of the final code all had a starved host, whose threads waited 216 to 329 s for it, and **all broke the bound.**
Every write took 6.29 and 6.09 s with clients that wait, and 3.32 and 3.24 s with the default timeout. New writes at 100 Mbit/s took 5.60 s. With three voters that got about four crowded threads, they took 2.37 s.

Three last runs had a host that was nearly quiet. Every write of a 10 s outage took 2.37 s with clients that wait, and new ones 1.90 s. But **at 100 Mbit/s, after an outage of 12 s, new writes took 4.21 and 7.37 s.**
So that target has passed once and is not met. [A later trace](one-copy-of-a-backlog.md) found the causes. After 12 s the copies that clients gave up still need fences, and after 60 s they do not. The wider window for old writes, the 32 excerpts and later changes to the links had also landed since the run that passed.

### Where the 2 s go

| s | |
|---|---|
| 0.45 | The links to the second region open, and the election ends. On twelve nodes, replay, handshakes and the tables for signatures keep 9 to 18 threads busy meanwhile. |
| 0.1 | The first write commits. |
| 1.4 to 1.6 | The leader appends about 270,000 old writes and 40,000 new ones, at about 200,000 a second. The nodes have 17 to 22 threads, and the suite 5 to 9. With three voters this takes 1.0 to 1.2 s. |
| 0.2 to 0.3 | The last write commits, and its receipt reaches the farthest region. |

So 1.2 s are left for 310,000 writes, which takes 260,000 a second. A write costs the twelve nodes about 95 µs together and the suite 35 µs, so that is 34 threads with none idle. **One machine of 32 threads cannot meet the first target while it also runs the suite.**
That is the known issue `peak-backlog`. Signing and verifying are each about 4% of the suite's time, and carrying packets is a third. Whether separate machines meet it was not measured here.

## How a new write gets past an old request on its key

| option | against it |
|---|---|
| The client sends the old request again, as new. | Its 200 writes come back as repeats, each with its own proof. We reckoned 7 MB more for the far link. |
| The client sends only the awaited writes again. | Two parts of one request have one rank, and could then be held behind each other for good. |
| Writes that share a key are never old. | It would remove the most code. But a backlog on few keys would then stand in front of its member's new writes. |
| **The nodes make the old request new.** | The entry node must index old requests, and tell the leader which copies to move. No byte is sent twice. |

Only the last was built.

## Wrong turns

- The far node's patience with a cold link first ended three round trips after the election, and then was a floor under its window. Both still said "busy", since a first verdict takes 0.5 to 0.7 s there.
- The window for old writes was first stored as its distance from the widest. That follows the round trip, so after a full link had emptied, a backlog went on at 70 writes in each round trip.
- A write now turns old after 1 s of an outage, where it took 2 s. That halved the first window too, and `TestBacklogDrainsThroughANearNodeThatWarmsUp` missed its limit by 4 ms. The window was put back.
- The first rule for rivals knew nothing of approvals. An entry that differs from a write only in its approvals is that write, so a node could have proved a saved write refused. A clash with that change showed it before it landed.

## Two checks of 0.3.0

**A backlog keeps 45% beside its own client's flood.** That check has its old form again. Over 8,000 new writes that wait in a client are a backlog themselves, so the two lanes then share one window. Dropping the priority of new writes altogether
gave 42%, and would have starved them on a narrow line. The check that had replaced it wanted 60% for the flood, which cannot hold too, and now wants 45%.

**A later write yields for 300 ms to a short outage's backlog.** We hold that form to be wrong, since it demands that a new write wait behind a backlog. To yield for 0.2 s ends the backlog sooner by 0.2 s times the load over the top rate,
which is 25 ms at the peak. The test now demands what the yielding was for: the backlog ends within 100 ms of the time that the room left by new writes allows.

## Twice the top rate

Twelve busy members could have 96,000 writes uncommitted. Each now keeps only its least share while a commit is 250 ms late, which is the rule that already stopped old writes. These are single runs with 12 voters on 16 threads.

| | top rate | saved at twice that | "busy", p50 | receipts, p50 and p99 |
|---|---|---|---|---|
| 64 in a request, before | 285,000/s | 100% | 7 ms | 0.53 and 0.86 s |
| each alone, before | 92,000/s | 98% | 8 ms | 1.39 and 2.23 s |
| each alone, after | 86,000/s | 105% | 6 ms | 0.73 and 1.10 s |
| the same, marked as old | 86,000/s | 91% | 6 ms | 0.63 and 1.17 s |

The leader stayed in each.

## The smaller cases

Each is now a case of `TestBacklogsAndDetours`, with the seed and load of its script. These runs had 16 threads.

| case | worst wait, s |
|---|---|
| a region is cut off, with 13 voters | 1.33, 1.19 |
| 52,000 writes, each signed alone | 1.51 after 12 s; 1.25 after the full 60 s, on 32 threads |
| [detours](detours.md), before | 2.16, 2.18 |
| a client moves to no node whose ping is overdue | 2.26 |
| and leaves a silent node once a near detour is open | 2.83, 2.12; only conflicts were late |
| and conflicts prove themselves, and doubt spreads from any node that a caller waits for | 3.04, 1.86 |
| and a node that was reached by a detour is dialled without waiting for its dead guide | 1.81, 1.81, 1.87 |

Four more runs of detours waited 3.5 to 10.5 s, and one of an outage 7.7 s. By a mistake they shared their cores with much other work. Clients that are starved of processor time still wait as [they did](../checks/detours-tested.md).

On the full link of `narrow --seed 420015 --duration 25s`, new writes waited 3.49 s before the links used datagrams, then 2.95 s, and 1.94 s once the window for old writes no longer followed the round trip. The final code gave 1.30 s.

`dependent-denials-take-round-trips` stays. [Three designs](../bugs/load/passed-over-for-a-state-to-come.md) have each given a wrong result. We weighed a fourth, in which every node remembers the writes that a saved request has left out.
But a client that sends such a write again by itself cannot be told from a caller who tries anew. It was not built.

## The simulator

Every forwarded batch now passes the real admission. With no costs set, 40 seeds kept their fingerprints. `TestWithOutboxes` adds clients on the real outbox, processor time and outages. A few hundred writes reach the real limits, since each counts
as 64 at admission and as 10 KB in the outbox. A seed costs about 0.15 s. The entry node's windows are not scaled, so those seeds do not reach them.

Its first 150 seeds had one failure, in which new writes were told "busy" behind a backlog. That seed had drawn a limit of 2,000 uncommitted bytes, where a node has 16 MiB, so these seeds no longer draw that limit. 6,000 seeds then passed. They catch a leader that ignores `After`, and one that keeps old and new writes in one line, within 60 seeds.
