# After a leader died in a flood, its heirs resigned in turn and nothing committed

**Found by** an independent test of the core, by a model, with twelve near voters on lines of 100 Mbit/s.

**How it showed.** One member kept 500 records of 64,000 bytes submitted, and the leader was killed. Up to 15 terms began with no commit, and another member's write waited 34 s.
In the logs, followers found each heir silent from 300 ms after its election, and it then resigned because no majority answered.

**Cause.** [Admission had let megabytes in](../load/core7-flood-fills-near-lines.md), which each heir inherited. It gave each near follower a window of 8 MiB at once.
A short link is one TCP connection, and all of them share the leader's line, so heartbeats waited behind seconds of entries. Each heir also took more of the flood.

**Fix.** A follower on a short link may have on its way only what it has lately received in 100 ms, plus 64 KiB. The rest waits in the log, where heartbeats pass it.
What it has received and not yet synced is bounded as before, so a slow disk costs nothing more. An inherited tail counts toward full links, so an heir takes little on top of it.

**An attempt that failed.** The first version bounded the reads of committed entries for a laggard too. `TestOneReadIsNoLargerThanALaggardsWindow` failed, rightly: under a backlog each read takes 50 ms.
Those reads keep the full window.

**A test that was replaced.** `TestOneReadFillsALaggardsWindow` meant to check that a read's first message is small. It measured the new write that happened to leave before the read, and which now waits for the window.
It now holds the read's own first message to 12 KiB.

**Where else.** Long links have a lane for heartbeats, and a rate limit.

**Test.** `TestALongTailOnShortLinksCostsNoElection`, which fails on the old code. On real nodes each of three kills then cost one term.

**Cost.** A burst after a pause opens the window over a few rounds of acknowledgements.

## One large request cost an election

A request is never split, and may have 1 MiB. Eleven copies of that take such a line 0.9 s, and no heartbeat passes them.
A follower now counts the bytes of a message that is still arriving as its leader's word, and says so in its acks and pings. A trial must then beat the rate of those bytes, so a leader whose own line only trickles is still replaced.
That needs no change to the links' framing, which putting heartbeats between the pieces would have.

**Tests.** `TestTheLargestRequestOnShortLinksCostsNoElection` was the expected failure. `TestALeaderWhoseOwnLineOnlyTricklesALargeRequestIsReplaced` is its counterpart.

## What stays open

`large-writes-fill-near-lines`, which is now a script on four real nodes. A write across a kill in a flood waited 7.8 and 10.2 s in two runs, and 11.1 s in one run of the earlier code.
The script's large requests cost no election on either, probably because they stay well under a megabyte. So only the simulator shows the fix above.
The likely cause, which was not traced, is that the flood then enters at followers, whose acks wait behind the megabytes that they forward.

A later run waited 10.2 s, and its logs show that the election alone took 2.7 s, where 20 ms is usual. That fits the guess, since entry nodes forward their batches to the candidate, on the same connection as their votes.
A bound on the forwarded bytes of a short link should shorten it. But one request of a megabyte takes such a line 0.9 s each time that it crosses, so the lanes of a short link would have to be interleaved too. Neither was tried.
