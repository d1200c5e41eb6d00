# Dead paths are raced, not tried in turn

## The problem

A firewall that restarts drops its open connections without a word, and lets new ones through at once. Two scripts showed what that cost.

- A gateway that had opened 40 connections for a burst saved nothing for a minute. It pinged a connection only while that owed an answer, so it
  found each dead one by sending writes into it. Each loss doubled its patience for the next.
- Voters 160 ms apart gave their leader up after 300 ms, but kept the silent links for 1.2 s, and dialled no node to which they had a link. Writes waited 2.1 to 2.6 s.

Reading the code showed the same mistake in five more places. `status` went by one standing connection. A connection for a snapshot, and one to a seed, got one dial in 3 s.
A client's handshake that was lost after the other side had taken it in cost 3 s. Go's dialer tries a name's addresses in turn, for 2 s or more each. And every dial of a name
joins a lookup that is under way, so the company that a hanging dial got was no help against one lost packet to the name server.

## What was built

Package `hedge` is the one race: after a pause the next attempt begins beside the others, and the first answer is taken. It replaces the client's loop in `connect` and the mesh's list of attempts.
An open connection cannot be an attempt of that race, since its silence is counted in ticks, which forgive a process its own pauses. So the client and the mesh each
have a rule for *doubt*, which starts a race and decides whether its winner is still needed.

| change | before | after | how it was measured |
|---|---|---|---|
| A client doubts all connections to a node, and dials a spare | 200 of 200 writes fail | worst wait 0.5 s | a gateway 30 ms from three real nodes, one run |
| The same at a round trip of 200 ms | not measured | 1.46 s; 1.8 s if one connection survives; 1.0 s if each is reset at its next use | `client/doubt_test.go`, in simulated time |
| A silent link gets a rival after 400 or 500 ms | 2.1 to 2.6 s | 1.2 to 1.6 s | three real voters 160 ms apart, five rounds. With resets in place of silence it was up to 1.06 s. |
| Both, in the scenario `forgetful` | not measured | worst wait 1.28 s | 7 voters in regions 80 ms apart, four rounds, at a load average of 60 |
| Attempts are thinned out | 50 open to a node behind a cut proxy | 12 | counted from the code, and in `hedge`'s test |
| Lookups are repeated, and give way to the last answer | 5 s | 250 ms | with a stand-in for the resolver only |

## Not taking a slow path for a dead one

Doubt costs a ping and a handshake, and destroys nothing. A connection is replaced only when a new one has made two or three round trips while the old one has not made one.

- **The first form of the client's doubt broke `TestAnUploadIsNotTakenForSilence`.** On a line of 2 Mbit/s the spare was answered while the ping still waited behind the upload,
  and 1 MB took 5.7 s and 1.4 MB of the line. Now a link whose upload has moved over more than one tick counts as lively.
- **A stale sign of life made a rare wait of 2.65 s.** One dead connection that passes for lively has the spare dropped. Two things could do that: a write that left in the tick of the ping,
  and the pieces of an old answer, which an idle link had not yet counted. Both were mended together, and 120 runs then gave the same waits.
- **One strand can speak for a dead link.** A strand that was being dialled at the fault works, and carries one report in 128. Judging by the first connection alone would replace
  a sound link whenever two of its pings in a row are lost. So bytes on the strands only halve the count of silent ticks.
- **A paused node answers the old link and the new handshake at the same moment.** Replacing the link then would throw its warm strands away. So the winner waits before its greeting for as long as the old link stirs.
- **A link that has never been heard is not doubted.** The first form replaced such a link for ever, and consensus never heard that it was down.
- **Ending the oldest attempts would starve a slow path,** on which only an old one can finish. So the first, and one in eight, run to their own end.

A client used to give no company to a handshake that the other side had taken in, so that a paused node would not wake to a crowd. But behind a proxy a lost handshake looks the same.
We first gave each such handshake one companion, which doubled that crowd and loosened its test. Now a client gives one only while a call waits, and at one node at a time, since any node can serve it.
Twelve paused nodes so find 13 handshakes of a waiting client for every 3 s, where they found 12. If that companion goes to a node which really is paused, the lost handshakes still cost their 3 s.

## Not done

A joiner asks its sources side by side, but gives a transfer that falls silent 5 s, and asks them in turn when it stitches damaged rows or picks a last resort.
Sharing one tick-driven watch between the client's connections and the mesh's links was weighed. They have different signs of life, and only the counter would have been shared.
