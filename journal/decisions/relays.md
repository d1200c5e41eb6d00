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

## The rules and their timers, in 0.4.0

- An append holds nothing that differs by follower. It goes to every voter of the region whose stream stands within its entries.
  A voter that is a little behind its neighbours is first brought up to them, so a region that was cut off catches up on one copy.
- Heartbeats and acknowledgements stay on the direct link. A relayed append does not show that the leader is alive.
- A follower that would truncate, refuse or stop on a relayed append asks the leader for it directly.
- An append may overtake others when the way changes. The follower keeps it until the gap has closed.
- Appends are numbered, and each acknowledgement names the last that came directly. So the leader knows what a relay has had.

| what the leader sees | what it does |
|---|---|
| The relay's connection closes, or it rejects an append. | It sends what the region has not acknowledged through another. |
| The relay is silent for 125 ms while its neighbours answer, or it receives nothing for 500 ms. | The same. Both waits grow with the delay of the last entries, and double each time. |
| The relay's acks are 125 ms longer under way than usual, and a neighbour's are not. | It sends new entries through that neighbour, and nothing again. |
| 200 ms after its relay had an append, a follower still lacks it. | It sends that follower the rest again, through another. |
| That happens twice to one follower within 10 s. | It feeds that follower directly for 10 s. |
| A voter has two windows of entries that it has not synced. | The region goes on without it, and it gets a stream of its own, or a supplier. |

Lateness that a whole region shares changes nothing. On a narrow link every relay would be late, and sending again would make it worse.
