# Relays

## The problem

The leader of 13 sent each far voter its own copy of a ledger that grows by 29 Mbit/s at 25,000 writes/s. Four copies do not fit a pipe of 100 Mbit/s.

## The design

| option | |
|---|---|
| A relay feeds its region from its own log. | It would have to check and apply first, and speak for a leader whose term may be over. Not built. |
| A region has one stream, with one window. | Its slowest voter sets the pace, or must be moved between streams. Not built. |
| **Each follower keeps its own stream, and a message goes to all whose streams stand within it.** | Chosen. Nothing joins or leaves a group, and any message may take another way. |
| The shards of each message are dealt out over the region's nodes. | No relay to lose, but every node needs its neighbours for every message. Not built. |

Three things make the streams stay together. A follower rides along until it has two windows in flight, though it asks for more only under one.
A follower that is a little behind is fed first. And the epoch is the leader's, not the follower's, so an append holds nothing that differs.

With 13 voters at 25,000 writes/s over real packets, the fullest pipe carried 49 Mbit/s, parity, signatures and verdicts included.
Root entries are 2 ms apart between regions, which halves the signatures; we did not measure that by itself.

A relay passes a frame on as it arrives, and queues it for its own checks. Otherwise a slow relay would stop reading its link, and the leader
could not tell that from a narrow pipe.

## What failed: timeouts

The first version gave a relay up when a follower had taken nothing for 200 or 500 ms, and a follower rejected appends behind a gap after 200 ms.
It passed every simulated test, since the simulator's links have no bandwidth. On real packets it collapsed at once: with 13 voters and 20 Mbit/s
the leader gave up a relay 153 times in 90 s, and the far regions never caught up. Separate machines showed the same at 100 Mbit/s, and in every drain.

Bytes that have been sent cannot be called back. The resend queued behind the first copy, which made the next relay late too. After two such
failures each follower was fed directly, which filled the pipe for good. Our "evidence" was wrong as well: a relay that holds more than a
follower has not thereby received what was sent to that follower.

Now appends are numbered, and acks say which have come. The leader sends again on evidence: a closed link, a rejection, or a follower that
answers a later round without an append that its relay has had. A silent relay is only a suspicion, so that wait grows with the measured delay
and doubles each time. Followers have no timer. The same run then gave up no relay. In a script with a narrow pipe, entries crossed 3.1 times
before and once after.

The longest that a far follower's commit stands still, in the simulator at 80 ms:

| its relay | ms |
|---|---|
| has a stalled disk | 10 |
| dies | 80 |
| goes silent | 220 |
| answers, but passes nothing on | 320 |
| answers, but gets no entries | 628 |

## What is left

- Voters of one region that are over 32,000 entries apart are fed separately until they meet.
- The window is 8 MiB whatever the pipe. At 20 Mbit/s that is over 3 s of queue, so the leader also goes by the link's room: see [narrow-links](narrow-links.md).
- Signatures and certificates cost the same at any rate from 500 writes/s on: some megabits a second for each region.
