# Admission: who goes next, and when to say "busy"

## The problem

One member may offer three times what the network can save, and the others' p99 should stay within twice its usual
value. A fair queue in front of the leader is not enough. Once a request is taken, it shares one ordered pipeline with
everyone's on every node, so what matters is how much of the flood is already inside.

The queue sits before the signature check, so a flood costs the leader only a parse and a "busy". Lines are kept by the
key of the connection, because the member named in a request is unproved at that point.

## First design: watch the commit time (4da43c5 as first written, 6b0780c mended)

A window in writes cannot suit both loopback and an 80 ms link, so we went by time, as CoDel does. The queue remembered
the quickest commit of the last 5 to 10 s. If the oldest request in the pipeline was 3 ms later than that, the member that
filled most of it was held back; at 40 ms, everybody.

The fault suite broke it within minutes. When the leader's links turned lossy, the round trip jumped from 3 ms to 150 to
400 ms. Commits went on, but the queue took the delay for backlog and let 32 writes per member through each round trip:
1,600 of 2,000 writes/s, and waits of 2.7 s. Losing the nearest majority of a wide network would have done the same.

Wrong guess: that backlog can be told from distance by timing alone. By Little's law the two look alike until one changes
the window and watches the throughput, which is BBR, and more machinery than a ledger should carry.

The mend held back only a member whose own line had been full for 50 ms. It passed the fault, but did not do its job. In
the first milliseconds of a flood, six workers took about 15 requests of 1,000 writes before anything looked late, and the
others' p99 was 71 to 206 ms (on a machine that was busy with other work).

## Chosen: count what the leader has yet to apply

A member gets no turn while 400 of its writes are taken and not yet applied. That stage is local, so distance and disks
cannot confuse it, and followers do the same work as the leader, less the clients. The quickest-commit memory went, and
the queue is shorter than before. One time limit stays, for followers that are much slower than their leader: at 800 ms
the pipeline is full. It was 400 ms until a new leader on 80 ms links, whose first commits took that long while TCP sped
up, sat idle for half a second beside a backlog of 110,000 writes.

A request is applied as one unit on every node, so the SDK's default batch fell from 1,000 to 200.

## The client had been hiding part of the flood

After the client's work for a backlog became flat, the others' p99 under a flood rose from 35 to 63 ms on a 32-thread Zen 3. Old nodes with the new client
showed it too, and new nodes with the old client did not. Wrong guess: that the flooding client's signing ahead took the cores. Confining that to outages (107cad3) left the p99
at 39 to 56 ms, and only let the flood save more: 41,000 to 49,000 writes/s, against 28,000 to 35,000 before and 22,000 to 25,000 with the old client.
So the old client had throttled itself, by scanning its whole queue on every tick, and the machine is now simply full. On a Zen 5 the same flood
saves 84,000/s and leaves the others at 10 ms. Holding a flood below capacity is still not built.

## The client's side

"Busy" halves the client's window. Under a stalled disk it halved down to one request and then grew 12% a round trip, so
old writes waited 6.8 s at a leader that had room again. A floor of 512 KiB on the window failed the overload test (8,379
requests for 1,500 writes). What passes both is to keep the gentle growth near the limit, and triple the window each round
trip once there has been no "busy" for 250 ms.
