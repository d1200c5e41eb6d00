# Linking up when the processor is short

## The problem

Under the race detector on 2 cores, 25 nodes never elected a leader. A node's profile showed nothing but TLS handshakes. Every node
dialled all 24 others at once, gave a dial company after 300 ms, and gave it up after 3 s. The scheduler shares the processor evenly,
so the handshakes advanced in step and timed out together, and their crowd delayed the pings of the few links that were up.

## Options

25 nodes under the detector, `tidewater up`, one run of each unless noted. A full mesh is 600 "link up" lines.

| design | 2 cores |
|---|---|
| as it was | one node had 12 links after 4 s; `up` did not return |
| no company while the node is starved | did not cure it |
| 15 s for a handshake, and no TLS on a dial whose peer has linked meanwhile | not up after 30 s; links dropped at up to 41 a second |
| that, and handshakes take turns (chosen) | all 600 within 6 s and 9 s (two runs), and none dropped; up after 10 and 13 s |

I expected the longer timeout to be enough. It is not, because the crowd still starves the pings, and each dropped link is a new handshake.

Two usual cures were not built, since each costs time when the processor is not short. A limit on open dials makes a restarted node
reach 24 distant peers in several rounds, and lets silent peers use the limit up. Back-off delays the link after a long partition.

So the limit is on computing, not on waiting. A handshake takes a turn when bytes arrive and gives it up at its next read or write.
Only one new dial at a time may wait for a turn, so a node begins handshakes as fast as it finishes them, and that needs no timer.
On an idle machine a turn is free, and the timing is as before: company after 300 ms, counted from the dial's first word.
Clients' handshakes take the same turns, so a crowd of them leaves half of the threads to commit.

Three nodes in network namespaces, with no delay, and one taken off the bridge for 1.5 to 11 s: it had both links again 13 to 180 ms
after it was put back (8 cuts). After `kill -9`, it had both 22 to 26 ms after the new process began (5 restarts, empty ledger).

## Pings

What is left is the idle cost, which is mostly pings: about 490 connections join the 300 pairs, since both sides dial. On one core, 25 nodes
under the detector never come up. I first tried a ping every 400 ms instead of 200, saw no gain in one sample of `top` (1.27 cores
against 1.18), and took it back. That was noise from a shared machine. Run side by side four times, swapping cores, and read over 10 s:

| ping every | cores when idle |
|---|---|
| 200 ms | 1.82, 1.66, 1.81, 1.55 |
| 400 ms (chosen) | 1.32, 1.26, 1.38, 1.21 |

Closing the second connection of a pair was not built: frames in flight on it would be lost.

## Other work at the start

The test of 25 nodes took 13 to 20 s once handshakes took turns. When nodes then began to build their signature tables at the start,
it took 20 to 60 s, and failed once in 18 runs. I suspected the clients' dials; a profile of eight nodes showed the tables. With the head
start given up after one slow table, it took 11 to 15 s, beside 27 to 35 s without. Whatever a node does at its start competes with its links.

## Round trips from a start

Counted from the code, not measured. TCP takes one round trip and TLS one more. The greeting leaves with the dialler's last TLS
message, so the answering node has its link after 2.5 round trips and the dialler after 3. Both sides dial, so that neither waits for the
other's timer. The node's report could ride in its TLS certificate, which would give the dialler its link after 2. That would change the
format of the handshake to save half a round trip on the first exchange, and was not built.

## Dials that pile up

During a pause or a partition a new dial joins the hanging ones every 300 ms. When it ended they all went through, each at the cost of a handshake,
and each in turn became the link that carries frames. Now the first to finish TLS ends the others. A lost link is also dialled at once, not at the next
tick, unless it was younger than a tick. Both have tests, but their gain was not measured apart from the changes to [elections](elections.md).
