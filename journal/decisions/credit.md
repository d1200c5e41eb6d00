# Credit, and which node a client writes to

Seven voters in three regions on one shared machine (load average 12 to 70), with real packets. Round trips are 80, 160 and 180 ms. The load is 8,000 writes/s,
so that the processors are seldom the limit. Three numbers are the worst waits in A, B and C, in seconds, from when the ports open.

## Where it stands

The same nodes, with the SDK of 8db1bfa and with today's. They took turns.

| | before | after |
|---|---|---|
| all nodes down for 8 s | 2.26, 2.06, 3.34; 1.33, 1.29, 2.43; 1.33, 1.37, 2.47 | 1.84, 1.93, **2.23**; 1.19, 1.11, 1.64; 1.17, 1.12, 1.40 |
| down for 18 s, writes that come afterwards; one run | 1.44, 1.80, 2.66 | 0.95, 1.03, 1.46 |
| the leader's region is cut off; its own clients | 1.53, 1.52, 1.43 | **1.24**, 1.12, 1.13 |

The first run of each was the one on the busiest machine. At 25,000/s the leader's processors are the limit, whatever the client does: see [drain.md](drain.md).

## What a trace of each client showed

| what | cause |
|---|---|
| The window sat at its least, 273 writes, with 14,000 queued. | At a change of node it started anew from the *unsent* new writes, and in a drain there are none. |
| It halved three times in 3 s. | The node said "busy" because the window held more than 300 ms of work. |
| It could not grow while every write took over 0.5 s. | A receipt's wait cannot tell the client's own queue from cold links, a slow disk or other clients. |
| Writes that came just after the outage waited 6.6 s. | At 2 s of age they joined the end of the backlog. Nothing ages in a drain now: in a test with exact time, 21.5 s became under 4. |

## Three designs

1. **Guess better** (a02d40d). The client measures its callers' steady load. The window never falls below twice what that needs, and after an outage grows by the clock until the first receipt.
2. **Credit at the verdict.** The window counts and times a write until the leader has judged it.
3. **Credit as the entry node forwards.** About 1,000 writes may wait at that node. Its own window to the leader does the rest.

| worst wait in C, s | 1 | 2 | 3 |
|---|---|---|---|
| down for 8 s | 2.39, 2.02, 2.22 | 2.33, 1.64, (3.86) | 1.51, 1.77, (4.86) |
| down for 18 s, writes that come afterwards | 2.63, 2.52, (4.23) | 2.20, 1.99 | 1.57, 1.88, (2.54) |
| down for 8 s at 20,000/s, short of processors; one run | 3.41 | 3.75 | 3.26 |

Runs in brackets met a load average of about 70. The first design must put seconds of backlog ahead of new writes to keep a far leader busy. **The third is kept** (4dc2dc1),
and the first one's guesses are gone. So the earlier choice of windows over credit, which was never measured, was wrong.

Credit is a call of its own that comes before a write. So no client meets a frame that it does not know, a node of 0.1.0 just refuses it, and a
client whose window has room never asks. The window by receipts stays for those two cases.

A wrong turn: we first let the window believe any wait that it saw with little in flight. Eight clients then each took the others' queue for the path, and a test caught it.

**Later writes yield to a short outage's backlog.** They had been 55,000 of what went before its last write. A fixed 0.8 s took a new write from 1.4 to 2.07 s on a ledger that drains only three
times as fast as it is loaded, so the time now shrinks with the wait, which gives 1.7 s. By arithmetic the backlog gains up to 0.2 s. That is within the noise here, and was not measured alone.

## A region is cut off

| s after the cut | before | after |
|---|---|---|
| 0.35 | The other regions give the leader up. | The client sees that only distant nodes have, and dials the nearest. |
| 0.7 | It hears of the new leader, and gives its own node 0.28 s to hear too. | It sends, over 22 open connections. Its node has missed a whole election. |
| 1.0 to 1.2 | It dials. | The receipts come. |
| 1.5 | The receipts come. | |

Clients in the other regions used to move to the old leader, which still said that it led, and then move back. They now wait if most nodes have given it up.
What is left is the election, 0.26 s for a write by way of B, and about 0.15 s of the new leader's cold links.

## A node that is slow now and then

A slow sync alone no longer shows at the entry node: with 400 ms on one node of C, the worst wait there was 0.33 s. So the slow machine of [regions-measured.md](../measurements/regions-measured.md) must have stalled
the whole node, and we could not get it again. The cure is therefore general, and is tested only with exact time: beside a node that stops for 250 ms in each second, waits of 410 ms end within 3 s.

A first version compared the nodes only while a write was late. It never caught that node, since the read takes a round trip, and by then the stop is over. So races go on for 5 s after a late write.

## What is left

- On a pipe that is far too narrow, far clients find their node stuck, and dial the leader's region through the same pipe: about 200 kbit/s of 1,000. "Busy" from the node cannot count as progress,
  since a node that passes nothing on says it too.
- In `regions --scenario narrow --seed 400003`, five writes that came 80 ms after the pipe had widened waited 2.34 s. See [narrow-links.md](narrow-links.md#writes-that-come-just-after-the-pipe-has-widened).
- A member can have 2,048 writes at the leader and 1,000 at its node. On a ledger that saves under about 20,000 a second, twelve backlogs would keep a new write waiting for 2 s.
  Only a grant out of one budget at the leader would mend that.

The backlog has since been [rationed by its receipts](../bugs/load/outage-backlog.md), which mends the last of these.
