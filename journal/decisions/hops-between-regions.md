# Hops between regions

**The problem.** On [twelve machines](../measurements/twelve-machines.md) at 25,000 writes/s, the p99 in regions A, B and C was 45, 57 and 56 ms over the round trip to a majority, against 19 to 23 on one machine.
We wanted 25 at most, and aimed at 10 over a bare echo.

**Most of that gap was time that the hosts took from the virtual machines.** On quiet hosts the unchanged code was 13, 23 and 23 over. So the first goal is met there, and missed wherever a machine on the write's way is starved. The second is met in A only.

## Method

A tracer stamped every eighth or sixteenth write on all 15 machines, whose clocks it aligned by a UDP echo to the leader. Variants took turns each second within one run, so they met the same hosts. Each had only 8 or 10 turns, so a p99 is good to about 4 ms, and a p50 to about 0.5.
The first cluster had machines without AVX-512, and its hosts took up to 48% of a machine's time. The second had none such, and lost at most 11%. Machines tunnel their packets with their own cores, so a hop inside a region takes about 1 ms. We did not keep the tracer.

## Where the time goes

A write from B, in ms beyond the distance, before any change. Each cell is the mean around the median, and then around the p99.

| | quiet hosts | B's generator lost 48% of its time |
|---|---|---|
| the generator is late | 0; 0 | 1.5; 6.3 |
| the SDK gathers writes for a signature | 0.9; 0.9 | 1.1; 1.3 |
| to the entry node | 0.8; 1.0 | 4.5; 10.3 |
| to the leader, which checks and judges | 0.3; 1.1 | 1.5; 2.7 |
| waiting for a root entry, and sealing | 2.2; 2.3 | 2.2; 2.3 |
| to the voter whose signature comes last, through a relay | 2.3; 9.4 | 3.3; 3.9 |
| it checks and applies | 0.8; 1.4 | 1.1; 1.3 |
| its two syncs | 0.9; 2.3 | 1.2; 1.5 |
| its signature's way to the entry node | 1.4; 2.6 | 3.1; 4.8 |
| certificate and proof | 0.2; 0.3 | 0.2; 0.3 |
| to the client, which verifies | 0.9; 1.0 | 5.4; 20.9 |
| in all | 10.7; 23 | 25; 58 |
| a bare echo from that generator to the leader | −0.5; 2.2 | 7.9; 32.6 |

Hops are half of the median, and most of the tail. No datagram was lost, and the collector coincided with few of the slow writes.
The last signature was mostly one of the leader's neighbours'. Those shared a relay, whose extra hop we had taken to cost nothing, since every commit waits for a far voter anyway. That holds only for the leader's own commit: B and C wait for exactly those neighbours.
And when C's relay lost 39% of its time, C's median write spent 12 ms in the two stages that pass it.

## Each attempt by itself

Figures are the p50, and then the p99, in A, B and C. Cores are those of all twelve nodes.

| first cluster, with C's relay starved | p50 | p99 | cores | |
|---|---|---|---|---|
| as before | 91.7, 95.0, 183.0 | 101, 105, 202 | 11.5 | |
| **the leader feeds its neighbours itself** | 90.9, 93.2, 179.9 | 97, 102, 196 | 11.0 | kept |
| and they send their signatures straight to all eight far voters | 90.7, 92.0, 179.0 | 98, 99, 199 | 12.2 | About 4 Mbit/s more to each region, by arithmetic, for 1 ms. |
| and there are no relays at all, which is the change of design | 91.4, 92.7, 174.8 | 102, 103, 189 | 12.7 | Four times the bytes. It gains only where the relay is starved. |
| rounds 2 ms apart, not 4 | 90.3, 93.9, 180.8 | 101, 105, 206 | 13.5 | |
| far voters are shown a round early | 90.1, 94.0, 180.1 | 98, 105, 199 | 11.6 | The gain did not show again below. |
| the SDK gathers for 0.5 ms, and links not at all | 91.3, 95.0, 183.8 | 100, 104, 214 | 13.1 | |

| second cluster | p50 | p99 | cores | |
|---|---|---|---|---|
| as before | 88.2, 90.7, 171.6 | 93, 103, 183 | 9.0 | |
| **the leader feeds its neighbours itself**, in two sets of turns | 88.1, 89.8, 170.4; 88.3, 90.3, 170.7 | 94, 99, 179; 94, 99, 183 | 9.0; 9.3 | kept, and part of the next rows |
| far voters are shown a round early | 87.9, 89.6, 170.1 | 103, 98, 182 | 9.4 | |
| the leader passes signatures to each far voter, and not through the relay | 88.4, 89.4, 169.9 | 96, 95, 180 | 9.1 | Four copies of each signature. |
| rounds 3 ms apart | 87.4, 88.8, 169.8 | 93, 96, 183 | 9.6 | A third more root entries, signatures and syncs, for 1 ms. |
| the echo, from A to B, and from B and C to the leader | | 84, 82, 162 | | |

Each of the others buys about a millisecond with bytes between the regions or with processor time, both of which have goals of their own.

## What was built

The leader feeds its neighbours itself, which is two more copies inside its region. They still share a relay when [the uplink](between-regions.md#the-uplink) matters: early in a term, in a surge, and for five minutes after a sign that a link was full.

The leader also times each follower's answers to heartbeats, which pass no relay. It leaves a relay whose answers are on average half as late again as a neighbour's, and 2 ms more. The rows with and without relays bound the gain at 4 ms in the p50, and 10 in the p99.
**That rule has fired only in the simulator.** No relay was starved on the second cluster, where it rightly changed none in 60 s.

One run of 60 s on a third cluster had both changes and no tracer. Its p50s were 89.2, 91.9 and 170.8, and its p99s 98.6, 104.7 and 182.9, which is 19, 25 and 23 over the round trips. The hosts took 2% of the leader's time, and up to 14% of another machine's.
The old code did not run beside it. Nor have we run a leader whose own uplink is narrow, which now carries two more copies until it shows itself full.
