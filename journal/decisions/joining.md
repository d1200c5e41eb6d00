# Joining and repair

## One way to move history

History travels in stretches: the tree's edge at the start, the entries, and a consistency proof from the
end to a size that the receiver has committed. One check covers the edge and every entry, and the receiver
can then compute each tree node that the stretch completes. A range proof would have vouched for the
entries, but left nodes that span two pieces to be joined up later. With stretches, pieces arrive in any
order from any source, and repair is the same code as filling in. The scrub is the same again, with the
node as its own source.

## Who sent the bad rows

The state digest says only that some range is wrong. Digests by range help, but a source that lies about rows
can lie about those. So each source in turn is taken for right, and gives the ranges where it disagrees with
what is here. The first honest one ends it, with no voting.

## A wrong turn: starting over

At first, a node whose replay met damage emptied its ledger and joined afresh. That is safe, since it then
counts for nothing until the others confirm it. But after a kill every node replays its last stretch, so
one flipped bit on each of a majority would have stopped the network for good, with every entry still intact
somewhere. Now such a node mends: it runs only the bulk port, fetches what the replay lacks, and serves its
own history meanwhile. The reset is gone, and with it the only code that threw committed entries away.

## The log raced the snapshot

The first test on real processes never saw a snapshot. The leader fed the empty node at full speed, so it had
replayed 6,000 entries before any peer had pinned one, and then went on asking for snapshot points. On a large
ledger that race would burn cores for nothing. The feed cannot just stop: if that node is needed for a
majority, the snapshot point cannot commit without it. So the leader slows it to a trickle, unless commit
needs it, and the joiner gives up a download that the log has overtaken.

"Unless commit needs it" first meant that no quorum of the others was at the commit point at that instant. That failed
`TestJoinOutlastsADeath` in 2 of about 90 runs with 32 threads a node on 8 cores. The leader's own record showed why: the wiped node had
helped with the last commit, and two of the three others were 1 to 600 entries short of it. One such moment releases a whole window, and
that ledger fits in one. We had suspected the early resume after a restart (6e67e78), which plays no part. A new leader that had not
yet heard its voters did the same, in about a third of the runs. Now the others need only be further on than the node in question.
Under the same conditions the test then passed 150 times of 150.

## Yielding

Sources pace themselves by their own rate of commits. Pacing at the joiner would not bound the load of several
joiners, and a joiner with no state does not see the commits. For the backlog of an outage they
[stop altogether](recovering-nodes.md#the-late-first-receipt-after-amnesia).

The size of a piece of history matters twice. The joiner writes it in one go, and waits for the piece before
it, so that its log's sync never queues behind much. With 256 KiB pieces, 1.7 GB took 5.3 and 5.8 s with two
cores busy; with 2 MiB, 3.6 and 4.1 s (in turns, on a machine at a load of 60). So idle sources send the large
pieces, and busy ones the small.

## Measured

`go test ./internal/node/join -run '^$' -bench Join -entries N`: an eighth node joins seven, all on one 32-core
machine and one disk, with six threads each. The small ledger ran twice on a quiet machine. The large one ran
three times on a shared one; its column is the run with the least other work (a load of 22 at the start). The
two columns are not from the same commit. A run of the large one on the quiet machine was cut off at three
minutes, and left no figures.

| | 2.0 million entries | 21.7 million |
|---|---|---|
| what the joiner ends up with | 258 MB | 2,847 MB |
| idle: until confirmed | 1.6, 1.1 s | 3.6 s |
| idle: until whole | 2.6, 1.5 s (100, 170 MB/s) | 6.6 s (430 MB/s) |
| at 25,000 writes/s: until confirmed | 8.2, 4.2 s | 16.4 s |
| at 25,000 writes/s: until whole | 8.5, 6.3 s | 36.6 s |
| p99 of the median second: before the join | 21.5, 14.5 ms | 12.5 ms |
| during it | 21.1, 12.9 ms | 24.4 ms |
| after it | 12.0, 10.2 ms | 16.4 ms |
| p99 of the worst second during it | 89, 22 ms | 110 ms |
| longest wait during it | 105, 30 ms | 120 ms |
| a random old receipt, archive dropped from the page cache, p99 | 1.5, 1.2 ms | 2.3 ms |
| from a kill under load until confirmed again | 1.1, 1.3 s | 1.2 s |
| most memory of any node | 952, 936 MiB | 2,045 MiB |

The other two large runs were at loads of 40 to 110, and the network was slow even after the join had ended. There,
waits reached 0.8 and 3.9 s, restarts took 2.7 s, and idle joins 10.8 and 18.1 s.

What falls short. The aim is a p99 within 1.5 times its value without the join. That holds for the median second
on the small ledger, but not for one run's worst second, and on the large ledger it was 2.0 times the figure
before and 1.5 times the one after. In the small run the spike came just after the install, when the joiner checks
the signatures of its backlog, warms its row cache and begins the history, all at once and on the same cores
as the voters. Of those, only the history is paced. Holding it back until the node has caught up is the next
thing to try. Memory is not flat either: it grows with the state until the row cache is full.

An estimate for 400 GB of history and, at this traffic's ratio, 100 GB of state: when idle, about 6 minutes until
confirmed and 11 more until whole; at the peak rate, with six sources at 12 MiB/s each, about 22 and 90.

## Why a busy network takes half a minute to settle

Three fault runs at 25,000 writes/s took 18 to 45 s from their last fault until every node was whole. Each ended with three to six nodes that began
empty, on a ledger of 2.5 million entries or so. The one with seed 6, run again with ten writes to a signature, took 36 s, and most of that is the pace:

| joiners | entries each | at 132 bytes, in all | whole followers | at 12 MiB/s each | took |
|---|---|---|---|---|---|
| 3 | 1.80 million | 712 MB | 3 | 18.9 s | 19.0 s |
| 3 | 2.53 million | 1,001 MB | 6, but 3 retired within 5 s | about 23 s | 16, 20 and 30 s |

The snapshot before it took 6 to 8 s. The 30 s was a fault of ours. A pass picked its sources once, and one pass covers the whole history. So a joiner
kept only what was left of its first six, which may include other joiners and retirees, or only the one link that was up first. On 400 GB, one source in place of six is
nine hours in place of an hour and a half. A pass now makes up its number each second. Ending passes early would have been simpler, but each would then
wait for its slowest source. With that change the same round took 21 s in place of 36, in one run.

## All followers as sources

Six sources were all the followers of seven voters, but are about half of twelve. A joiner now asks up to 16. One of twelve voters was wiped and started again under 25,000 writes a second, on a ledger of 5 to 6 million entries, with all
nodes on one quiet machine of 32 cores. The runs alternated.

| | six sources | all followers |
|---|---|---|
| a snapshot of 315 to 365 MB, s | 5.8, 5.5, 5.3 | 3.3, 3.2, 3.0 |
| from the start until confirmed, s | 7.6, 7.4, 7.0 | 5.1, 4.3, 4.3 |
| the history, s | not done when the load ended | 5.5, 5.7, 6.0 |
| p99 of the median second before the join, ms | 44, 12, 12 | 25, 13, 14 |
| and from the join on | 21, 16, 15 | 21, 14, 14 |
| and of the worst second from the join on | 28, 108, 52 | 38, 28, 22 |

The first run of each began while the generated copies were probably still going to the disk, so its figures before the join say little. I had feared that loading every follower would leave no quick majority, and it did not show. The median second is within half again of its
value before, and the worst is not.

With no load, three sources gave a snapshot of 696 MB in 1.1 s, on a busy machine. Hashing and storing the rows bound that, at about 130 MB a second for each core. It is more than 80% of any link up to 6 Gbit/s. Under the peak load a join
is deliberately far from that, since each source gives 12 MiB a second.

A wiped node whose bucket had the history checked 690 MB of it in about 4 s, and kept none on its disk but the newest 43 MB.

## A leader with a hole, and followers that knew too little

Two of 100,000 new simulator seeds (1067958 and 1099520) made no progress at all. A node won just after it had installed a snapshot.
Its followers held the whole log, but vouched only for their commit point, which lay inside the leader's hole. The leader could not
send from there, and they would not fill its hole with entries that they did not know to be committed. No real run had met it.

The leader now shows its root at the first unit past the hole, in an empty append of epoch 0, which no follower rejects. Moving
the follower's stream there instead would have been simpler, but each rejection resets the count of failed loads, so a follower that
really lacks the entries would never have been sent to a snapshot. We did not find out whether the last release has this fault too; we
see nothing in it that would prevent it.
