# New writes were late behind an outage's backlog (partly fixed)

**Found by** the fault suite, in the last full check of 0.2.0. A model traced it. **It is fixed only in part.** [A later trace](../../decisions/backlog-at-the-peak.md) closed the cases below, and left `peak-backlog`.

All runs had 7 voters, the clients and the suite on 6 cores of a machine whose other cores were busy. Its speed moved by half from one run to the next.

| name | `tidewater-faults` |
|---|---|
| long | `run --scenario long-outage --seed 420012 --rate 2000` |
| timed | `run --scenario timed-outage --seed 420033 --rate 5000 --regions 80ms` |
| blackout | `run --scenario blackout --seed 420030 --rate 5000 --regions 80ms` |
| cut-off | `regions --scenario cut-off --clients-in 3 --seed 410007 --duration 1s --rate 1000` |

`cut-off` is new. It plays on one machine what the check did on separate ones at 25,000/s.

## Where the writes waited

A traced build printed each client's queues every 50 ms, and the time that batches spent at each stage of their node.

1. **Behind the backlog, at the nodes.** A new write passes the backlog in its client, and nowhere else. Each large client had 3,000 to 5,000 writes out on credit. A write waited up to 0.9 s at its node,
   1 s for its verdict and 0.7 s for its commit.
2. **For the heap.** Every node filled its 352 MiB as load began. That was 12% of the machine in the first 1.3 s of the drain.
3. **For the writes before it on its key.** The leader cuts a request short if a later write of it is a repeat, to stop stray copies. On a busy key nearly every request holds a repeat, and in `long`
   about 21,000 writes were cut. A new write then needs five or six commits in a row, where three would do. [Fences](#fences) have ended that.

## What was tried

| fix | result | |
|---|---|---|
| An entry node's window follows the delay of its verdicts. | With a 14 s outage, 1.91 s against 1.48. On a busy machine every verdict is late, so followers' lines fell to 64 writes and waited 1 s. | Dropped. |
| The backlog pauses while its oldest flight is late. | 5.37 s in `long`, and 3.81 without the heap's filling. Each client still sent 2,500 before the pause. `blackout`, beside a build: 9.99. | Dropped. |
| The heap is not filled. | Alone, 4.82 s in `long`. So only the profile shows its gain. | Kept. It is a removal, and has no test. |
| A change of design: the backlog is rationed by receipts, and only new writes go by credit alone. | Below. | Kept. |
| The leader's rule against stray copies goes. | Below. | Not landed. Fences took its place. |

The last is allowed by docs/sdk.md, which lets a write that ended with `MayBeSaved` be saved after later ones. But `TestOrderAndResultsHoldThroughEveryFault` demands more, and would have to be narrowed to that promise.
So narrowed, it passed 200 seeds.

| worst wait, s | before | with the ration | and without that rule |
|---|---|---|---|
| long: new writes | 4.15, 3.50, 2.91 | 3.10, 2.39 | 1.18, 1.98, 1.65, 1.87 |
| long: those on no busy key | 2.07, 1.81, not noted | 1.69, 0.77 | 0.91, 1.17, 1.31, 1.14 |
| timed: all | 6.64 | 5.22 | 4.95 |
| timed: new writes | 6.46 | 3.76 | 2.95 |
| timed: those on no busy key | 5.48 | 1.84 | 2.37 |
| blackout | 4.66 | 3.27 | 2.02 |
| cut-off | 2.12, 2.23, 2.01 (only the ration off) | 2.02, 1.94, 1.92, 2.02 | 1.88, 1.84, 1.76 |
| cut-off at 2,000/s | | 2.48 | 2.22 |

A first form of the ration began with no limit. Without that rule it gave 2.04 s in `long`, 5.06 in `timed` with an outage of 11 s (3.52 before), and 8.47 in `blackout`, partly beside a build.

## Fences

The rule against stray copies cannot tell a stray from a request that only holds a repeat. The client can: a stray does harm only if the client has given a write up, and sends a later one of that
request again. So that request now says that it is a *fence*, by the last digits of its expiry, and the rule applies only to the member's requests that expire no later. Every node notes fences as it
applies entries, so a new leader knows them. One that starts assumes a fence for all that its store holds. Clients that set no fences get the rule as before. [wire.md](../../../docs/wire.md#stray-copies) has the details.

`TestOrderAndResultsHoldThroughEveryFault` keeps all its assertions. With no fences it fails in 12 seeds of 16. `TestOnlyARequestBehindAFenceWaitsForItsRepeats`, `TestAFenceHoldsAfterARestart` and
`TestAStrayCopySavesNothingBehindAWriteThatALaterCallHasRepeated` cover the parts. The model's callers and checks also ran for 40 s against three real nodes, with 279 connections cut and 10 faults of the
leader. None of 76,256 writes had a false result or was saved out of order. That run cannot see which copy saved a write.

**Cost.** A request lives up to 100 ms less. A fence lives as long as the copy that it covers. If a write that ended with `MayBeSaved` is repeated through *another* client, no fence is set, and a stray
copy can save an earlier write of its request behind it. That write has ended with `MayBeSaved` too, and the manual says that it may be saved after later ones.

| option | against it |
|---|---|
| The client sends the repeats that it knows of apart. | Most come through the member's other client. |
| A request names the size that its client has seen. | The same, and nodes of 0.2.0 would not pass it on. |
| The client holds the later write until the stray has expired. | Up to 30 s. |
| The client keeps the write that was given up in the request. | It would send what its caller has cancelled, and a "not now" would stop the rest. |

These are all the runs since, as the worst wait in seconds with majorities up. They had 8 cores of a machine with a load average of 30 to 90, and builds and tests ran beside many of them.

| | e90ec6d | 5efb4a1 | with fences |
|---|---|---|---|
| long: new writes | 2.40, 3.09, 3.41 | 1.59, 1.60, 2.17 | 1.30, 1.84, 1.20 |
| timed | | | 3.93, 3.27, 2.48 |
| blackout | | | 1.78, 1.32, 1.76 |
| cut-off | | | 1.50, 1.60, 1.51 |
| cut-off with `--voters 13 --seed 410004` | | | 2.52, 2.34, 3.33 |

The first two columns were run in turn. So the later fixes had not made `long` worse, as one run of 9.6 s on crowded cores had suggested. With fences, the runs of `long` and of `timed` began about 20 s apart,
so each drained while the clients of the others were at work. The runs at 25,000/s on separate machines were not repeated. The script `outage-backlog` now plays `timed`.

## The sum

These cores saved 14,000 to 28,000 writes a second in a drain, with next to no idle time.

- **Timed** leaves 52,800 writes, and a leader's first answers come after 0.6 s. That needs 38,000 a second with no new write at all. So the piled-up writes cannot keep the bound here. New ones should, and do not yet.
- **Blackout** leaves 7,000 to 21,000, and the nodes that come last are still replaying. At 14,000 a second, 1.4 s is enough for 19,600, and 7,000 more come meanwhile. Its larger rounds are at the machine's limit.
- **Timed, on 8 cores,** leaves 52,700 writes, and its best run saved the last of those that still waited after 2.5 s. With first answers after 0.6 s, the bound needs 38,000 a second for them and 5,000 for new ones.
  Whether new writes kept the bound in those runs was not noted.
- **Cut-off with 13 voters** leaves 8,500. With first receipts after 1 s that needs 9,500 a second of 13 nodes on 8 cores. It was not traced, so it is not known to be the machine's limit.
- **Cut-off** is not short of processors at 1,000/s. The links take 0.5 to 0.65 s to open, and the first receipts come after 1 s, while the strands are dialled. That was not attacked.

## Tests and cost

`TestABacklogOnASlowNetworkKeepsNoNewWriteWaiting` is one of twelve backlogs on a network that saves 12,000 a second. A new write waits 1.4 s, and 3.6 without the ration. The node's side of credit now has
`TestCreditComesOnceAsABatchLeavesForTheLeader`, `TestABatchThatIsTurnedAwayReturnsItsCredit` and a case in `TestWhatCallsMayCostANode`. They failed for each of five lines taken out.

The backlog of `long` took 5.3 to 8.3 s, against 4.6 to 6.6 before. If commits take over 150 ms more than the distance explains, as on slow disks, a backlog falls to about 250 writes a client for each commit.
That was not measured. Without the heap's filling, the p99 of a node's first 20 s of load may be some milliseconds longer: see [round-traced](../../decisions/round-traced.md).

With 3 voters at 25,000/s and no fault, no write was told "busy" before or after, in two runs of 12 s each. The worst waits were 1.93 and 2.35 s before, and 2.30 and 0.76 after.

## Leads

- A near node whose handshake was slow passes for a distant one for 2 s or more, and a client then opens up to 64 connections to it.
- In a drain, races move a client between its neighbours several times a second, and each move narrows its window.
- The first write on a key leaves alone, though others wait behind it. To join them would save one commit.
