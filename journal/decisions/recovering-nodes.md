# What a recovering node costs

After an outage, wiped and restarted nodes catch up on the same cores as the drain of the backlog, and the 2 s bound broke
([backlog.md](backlog.md)). Eight cores of a Zen 5 held it in three trial runs, so these runs used four, with `perf` samples sorted by process and fifth of a second.
"Wait" is the suite's worst wait with a majority up, and each figure is one run. Other cores of the machine were busy.

## Wiped nodes

`amnesia`, 13 voters, 2,000/s, 40 s. On eight cores, the six wiped nodes took 63% of all CPU in the two seconds after the outage,
and signatures were 44% of the nodes' share.

| | wait, s |
|---|---|
| before | 1.40, 1.30 |
| no checks of certified signatures | 1.43, 1.50, 1.52 |
| and the leader feeds only a quorum | 0.84, 0.82, 1.41, 1.06 |
| and an unconfirmed node waits while a new leader finds that quorum (with that hour's changes to elections) | 0.40 to 0.50 in six runs |

**Wrong guess: that a cheaper catch-up would shorten the wait.** Signatures fell to 22%, but a node that catches up takes all the CPU that it
can get, only for less long. The wait fell only when the leader stopped feeding it. A log of the leader's choices showed the last leak: in the
40 to 130 ms before it had heard a quorum, it sent wiped nodes up to 58,000 entries each, a whole window.

We kept the cheaper catch-up, since it decides how soon a node is of use, and also serves any follower that falls behind.

### How to know that entries are certified

A majority has checked a committed entry's signature, and a snapshot already rests on such a word.

| option | |
|---|---|
| Believe the leader's commit point. | One operator could then forge a write on any follower. No. |
| Apply unchecked, and roll back unless a certificate follows. | Unchecked entries would reach the disk, where a replay trusts them and an election could adopt them. No. |
| Send the newest certificate and a consistency proof with each message. | It covers old history too. But the last release rejects any new field, so peers would have to negotiate. Not built. |
| End each message at a certificate, and match its root before applying anything. | No change on the wire. It needs a waypoint every 1,024 entries, not 8,192: by our estimate 0.2 to 0.3% more ledger. **Kept.** |

Preparation only puts those checks off, and `apply` makes them unless the core has waived them. So a mistake in between costs time, and admits nothing.
The price was that a lagging node no longer stopped at a forged write that a majority had certified, and so [the waiver was removed again](../bugs/consensus/majority-commits-unsigned-write.md).

The first waiver compared only the certificate's set number with the tip's. So past a transition entry the old set alone could waive, where
commit needs both: when the entry was in the same message, or in one not yet applied when this one was prepared. A tail about to be dropped
could lend its sets too, and the certificate did not have to end at a root entry. The waiver now builds the checkpoint that the entries would
make, and asks commit's own function. It gives up on a message that changes the sets, which costs two messages' checks for each change.
Working the later sets out from unapplied entries would have saved that, and been a second copy of the rules.

## Restarted nodes

After a blackout with a million entries (`mixed`, seeds 1200 and 1601, 7 voters, 5,000/s: 1.51 and 1.92 s), the first second went to filling the row
cache (25 to 35%), to signature tables and checks without them (about 15%), and only then to the backlog.

| tried | result | kept |
|---|---|---|
| Write to a new table's pages before reading them. | Half the page faults, and 3.4 to 3.5 ms a table against 3.9 to 4.1. | yes |
| An expected key earns its table after 4 checks, not 100, and the busiest goes first. | `blackout`, 8,000/s, 25 rounds: 1.07 and 1.14 s against 1.34. That is weak evidence. In one profile of each, slow checks fell from 310 to 150 ms. | yes |
| The warm-up rests when the machine is busy, for its first 4 s. | Cold reads took back part of what it saved: 1.15, 1.19 and 1.63 s, against 1.07 and 1.14. Replay was 15 to 35% quicker. The last of those followed one outage of twice the usual length, which we did not explain. | no |
| Collect at 50% growth, not 200%, to touch less fresh memory. | In `amnesia`, page faults fell from 6.4 to 5.1 CPU s, and the collector rose from 1.3 to 3.4. | no |

Page faults are the part that depends on the machine of the day: in two rounds of one run they took about 12% and 40% of the cores.

## What is left

With all that was kept, `mixed`, seed 1801, 7 voters, 5,000/s, **broke the bound on four cores**: 2.05 s, with 42,000 writes waiting after all seven
disks had been full. The election took 60 ms. The rest was the drain, at about 25,000 writes/s beside seven cold starts, and the leader went down after 1.9 s of it.
That run had no profile; those of seeds 1200 and 1601 point at the warm-up. Most of what it reads is references and history, which the
cache needs only in its filters. We meant to save the filters with each flush, but the cause was [a lock held over page faults](backlog.md#the-warm-up-was-not-slow-but-locked).

## The late first receipt after `amnesia`

Two runs of `mixed` with 13 voters at 25,000/s broke the bound (seeds 7 and 77002: 2.32 and 2.86 s). A leader was there within 40 ms, but the first receipt took 0.64 and 1.22 s.
Six nodes were wiped, so commit needed each of the other seven.

**Wrong guess: the snapshots.** We suspected pins, exports and imports. But the logs showed that no download began until after the first receipt. So we had the leader log
each follower's stream at every heartbeat. The voters that commit needed were about 19,000 entries behind, and were hardly being fed.

| cause | cost | cure |
|---|---|---|
| A follower's match is 0 until its first acknowledgement. If the leader's read for it finished first, it looked a million entries behind, and wiped nodes that had not answered yet looked like a quorum that could spare it. Its feed was paused as if for a snapshot. | 250 ms | The distance goes by where its stream stands. |
| One read made one message, no larger than those in flight. The answer to a read waits behind the leader's other inputs, 50 ms under a backlog, and by then nothing was in flight. So messages stayed near 12 KiB. | 300 to 600 ms | One read fills the window, with messages that grow as before. |
| With no voter to spare, one that was 250 ms late left the rush without a crew. Every wiped node then got a whole window. | Once, on a saturated machine, the leader's term | Unconfirmed nodes that lack over half of the ledger go on waiting, unless a needed voter has synced nothing for 1 s. |
| A snapshot point came 30 ms into the term, and sources then sent 12 MiB/s each throughout the drain. | Not measured alone | The point waits for the rush, and sources for the drain. |

The first needs a ledger of over a million entries, which is why short runs of `amnesia` never met it. Together with the second it made a race: a voter whose first reads came back before the clients' backlog
did was fed at once, and one that lost was fed last. Commit waits for the last.

| option not taken | |
|---|---|
| Feed a follower that is near the commit point from memory | Those messages carry no waypoint, so it would check every signature. And it leaves the trickle for any that is further behind. |
| Let messages grow with all that has been acknowledged | Still one message for each turn of the leader's queue, and six turns to reach full size. |
| Hold transfers from the election on, or while the log grows | A leader with a hole, or a voter that needs a snapshot, would wait with them. Moving commit is the only local proof that it needs nobody else. |
| Keep every unconfirmed node waiting in a rush | One that has only restarted may be the quickest way round a slow disk. |

These runs had 13 voters at 18,000/s on 20 cores, which the drain saturates, beside other work. The builds took turns, and both logged the streams.
Seed 77002 ran for 75 s, which includes its `amnesia`.

| | 03fe72d | 2e39b37 |
|---|---|---|
| seed 77002, about 110,000 waiting: from the election to the first commit, s | 1.24, 1.09, 1.07 | 0.50, 0.67, 0.88 |
| wait, s | **2.76, 2.49, 2.35** | 1.55, 1.83, 1.95 |
| until the last wiped node was confirmed, s | 21, 17, 24 | 14, 23, 23 |
| its earlier outage, with 11 nodes killed and one wiped: wait, s | **2.06**, 1.46, **2.34** | 1.54, 1.73, 1.47 |
| seed 7, about 143,000 waiting: to the first commit, s | 0.68, 0.33, 0.08 | 0.12, 0.16, 0.24 |
| wait, s | **2.05, 2.21, 2.37** | 1.84, **2.05, 2.06** |

One development run with only the first two cures gave 5.2 and 5.1 s, on a machine so busy that the median write took 220 ms. It showed the third cause.

### What is left

Seed 7 still broke the bound twice in three runs. In the one that we traced, the wiped nodes were sent nothing, and the seven drained 85,000 writes/s from start to end: the limit of [backlog.md](backlog.md).
In seed 77002 the first commit waits while needed voters apply what they missed, 19,000 entries each and once 76,000, on cores that they share with the leader's intake.

A transfer that can begin without a new snapshot point, from a fresh pin or of history, runs unpaced until the first commit. A follower that the rush leaves waiting sees no commits, and so
serves at full speed; commit does not need it, but may share its machine. A joiner that already has all its rows builds its store regardless.
