# After an outage a client stays with a near node whose line is narrow

**Found by** an independent test of the core, by a model.

**How it shows.** A majority is paused for 7 s. As it resumes, the client's near node has only 2 Mbit/s out. Writes then wait 2.4 to 2.8 s, in 4 runs of 4, though the way past that node takes 0.2 s. Either fault alone costs under a second.

**Cause.** In part, `warmsUp` in client/internal/network/fitness.go. After an outage the client does not question its entry node for 1.3 s, or three times that while the node answers anything.

**Attempts.** Two removals were tried, and neither was kept. The first run of each had 3 cores, and the later ones shared 8.

| build | the script's worst wait, s | the client's tests | `blackout` between regions, s |
|---|---|---|---|
| as it is | 2.41, 2.44, 2.29, 2.31 | | 2.37, 2.08 |
| no threefold patience | 2.60, 2.20, 2.33, 2.36 | pass | |
| no `warmsUp` at all | 2.01, 1.33, 2.03, 2.02; with tracing 1.93, 2.08 | two fail: a far client leaves a node that is only cold, and its backlog is late | 2.47, 2.68 |

`blackout` had 7 voters and 3,000 writes/s on 8 cores, for 30 s, with seeds 420001 and 420002.

The trace without `warmsUp` shows where the time goes. The client finds the leader after 0.3 s. The near node answers the first few writes in good time, which ends the first suspicion, so it is left 1.15 s later.
The backlog then needs 0.5 s more, for connections to a far node. To leave sooner, the client would have to tell a narrow line from a cold one within half a second.

**What helped.** A node now says "busy" for a new write only if new writes alone do not fit, so that answer ends the patience. The client also opens a wider window for old writes at a distant node.

| build | the script's worst wait, s |
|---|---|
| with the outbox | 2.64, 2.56 |
| a much wider window alone | 2.30 |
| "busy" ends the patience, alone | 1.98, 2.03 |
| both; that window harmed a full link, so a quarter of it was kept | 1.60 |
| as kept | 1.78, 1.75, 1.77 |

**Test.** `TestAfterAnOutageAClientLeavesANearNodeThatHasNoRoomForNewWrites` plays the case on fake nodes with exact time.
`scripts/long-checks near-node` plays it on real ones. Its margin is thin: at a load average of 76 it gave 2.01 s.

## It opened again

The fix left little slack. When CI first ran the script on 8 cores of its own, it gave 1.83 s, and in the next run 2.11 s. It is no new fault: run side by side on busy cores, 0.5.0 gave 2.01, 2.03 and 1.82 s, and this release 2.06, 2.02 and 1.82 s.
The client now probes the others, and dials the first that answers, while it still gives the near node time to warm up. One run before that change gave 2.04 s, and one after it 1.93 s, which is too little to close the case.

## Closed

A trace showed why the runs fell into two groups. The client dialled the far node that had answered its probe first, but then moved to the one that seemed nearest.
Where those differed it had one connection for its backlog, and waited a round trip for more: 1.83 and 1.89 s, against 1.64 s. It now dials the nearest.
Five runs on three cores of a busy machine then gave 1.57 to 1.65 s, and a sixth 1.74 s.

`TestAfterAnOutageAClientDialsTheNodeThatItWillGoTo` fails without that. CI holds the script to 2 s again.
