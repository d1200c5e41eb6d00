# Joining beside a full pipe, and coming back from an overflow

This goes on from [narrow-links.md](narrow-links.md). Unless noted, runs are of the fault suite's `narrow` with 7 voters and 500 writes/s. It lets a node join at
10 Mbit/s, and then drops the pipes to 1 Mbit/s for 10 s. Each run had a quiet 6-core machine to itself.

## A joiner is fed by a neighbour

| option | |
|---|---|
| The relay passes its appends on to the joiner too. | They are not committed, and only voters may see those. It also does nothing for a node that is behind. |
| The leader sends a reference in place of each append, and a neighbour fills it in. | The leader would not know where units end or how large they are without reading them. |
| A follower runs a replicator of its own. | Windows, epochs and acknowledgements twice over. |
| **The leader names a neighbour, and the joiner asks that for committed entries.** | Chosen. The neighbour keeps one number, and the leader takes over if nothing moves. |

DESIGN.md says that a relay never feeds from its own log, since its tail may be of another term. A supplier gives only what it has committed, which the leader of its
term must hold. The simulator checks that of every supplied append. The design's own model was not extended.

From the deciding vote to the end of the round, a join took 6.3, 15.3 and 19.5 s before, and 3.7 to 6.5 s with this alone, on a busy machine. Two more changes went in together, and it
now takes 3.4 to 4.8 s on a quiet one. A joiner dials 8 strands to each far node, not 32 to 64, whose handshakes were over a megabyte. And its first window is 64 KiB, not 1 MiB.

## Coming back

New writes waited over 2 s after the pipe had widened, since the limit needed 1.2 s to rise from its floor. Faster steps had failed before: they also overshoot a pipe that has not widened.
What was missing was a way to tell. A full packet takes 12 ms to pass 1 Mbit/s, and the reports now say how long the quickest full one took.

| | worst wait after the pipe widens, s | runs over 2 s |
|---|---|---|
| before | 2.1 to 2.9 | 5 of 5 |
| the limit jumps when a full packet is quick, and quiet links follow a busy one | 1.4 to 2.0 | 1 of 5 |
| and no parity while the path overflows, and two blocks are sent again at each report | 1.5 to 2.7 | 3 of 17, and one election |
| the same with four blocks, each after a round trip | 1.6 to 2.3 | 3 of 6, and one election |
| **the jump, which also ends the old limit's debts** | 1.3 to 2.2 | 1 of 11 |
| the same links on 0bb7262, with that hour's other changes to the node and the SDK | 1.2 to 2.6, and 4.4 on an overloaded machine | 5 of 11 |

Doing without parity on a full path looked right, and did not pay. At 5,000 writes/s on 4 Mbit/s it saved 7,700 to 9,400 writes in the 10 s, against 6,600 to 9,800. It is in 752d1fc, and d12c264 removes it.

The same jump undoes a deep cut on a wide path, where it goes to half of what the path carried before. That has a unit test, and was not measured alone. Nor was this:
behind a narrow path that overflows, the leader takes nothing while its oldest root entry is 400 ms late, since signatures can be stuck on the way back while entries arrive.

## What is left

At 1 Mbit/s some writes that a node has taken still wait over 2 s: 40 to 160 batches in a run, where it was 130 to 240. On 0bb7262 it is 200 to 1,240, and the cause of that rise was not traced. The pipe is full without any entries.

| from A to B, kbit/s | |
|---|---|
| 290 | the suite's own echoes |
| 200 | clients in B that dial the nodes in A, and read there to compare them |
| 140 | four links between followers, which ping ten times a second while the leader is in doubt |
| 400 to 500 | the leader's two links, a quarter of it sent again by TCP |

So a quarter of all packets are lost whatever the limit, and a block waits for TCP's timeouts. The next steps are fewer dials by clients, and fewer pings on a crowded path.

On separate machines at 25,000 writes/s, the pipes from A were cut from 100 to 20 Mbit/s for 10 s, once. There was no election, and about 4,000 writes a second were saved at the leader's node alone.
About 500 of that node's batches waited over 2 s, nearly all in the first 7 s. That shaper lets bursts through, so the limit jumped to 24 and rose to 50 Mbit/s before the jumps grew rare.
Whether the jumps made it worse was not measured. New writes then waited up to 3.8 s while the backlog drained through 100 Mbit/s.

## The timers of a supplier, in 0.4.0

A far node that cannot share its region's stream is fed by a neighbour, its *supplier*. That is a joiner, an observer, or a voter that is over
32,768 entries behind its neighbours. So is such a voter beside the leader, if those share a relay. The leader names the supplier in its heartbeats, and sends that node no entries meanwhile.

- The node asks its supplier for what follows its log, at most every 8 ms, and only once the answer before the last is synced.
- A supplier gives only entries that it has committed, with their certificate. They go under the leader's term and name, and are taken as relayed ones are.
- The leader takes a voter back as soon as that has reached its supplier's commit point.
- If the node takes nothing for 500 ms, the leader feeds it for 1 s, and then names another neighbour. That time doubles with each failure, up to 32 s.
