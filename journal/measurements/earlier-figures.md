# Earlier figures

This was docs/performance.md until 0.2.0. Its figures are of 0.1.0 and of the builds before and around it, with Pebble as the store and with previews.
[Today's page](../../docs/performance.md) has the current ones, and the last sections have [those of 0.2.0](#the-figures-of-020) and of [builds on the way to 0.4.0](#builds-on-the-way-to-040).

At 25,000 writes a second, 99% of verified receipts arrive within 9.5 ms. etcd, with no TLS, signatures or receipts,
takes 50 ms. Several other targets are missed, and are marked so. [Measuring](../../docs/bench.md) gives the method.

- **Machine:** virtual machines with 32 threads of AMD EPYC (Zen 3), 125 GiB, ext4 and Go 1.26. All nodes and the load generator
  share one, and its disk. These figures are of a build with cgo. Releases have none, and `compare` builds as they do.
- **Code:** `668c3ea`, with default settings, taking turns with the release before it, `03fe72d`. The host had other tenants, so some ranges are wide.
- **Figures:** the median and (range) of three runs of 10 s on 7 voters and a fresh ledger, unless noted. Waits are in ms.
  No answer in any run was wrong.

Each row is `go -C compare run . --rows ROW --repeats 3`.

## Beside etcd 3.7

| row | | Tidewater | etcd | `03fe72d` | target | |
|---|---|---|---|---|---|---|
| `steady` | p99 at 25,000/s | **9.5** (7.9–36) | 50 (46–59) | 9.4 (8.4–23) | a third of etcd's | met in two runs |
| | p50 | 4.5 (4.4–4.9) | 5.9 (5.1–7.4) | 4.9 (4.2–5.4) | | |
| | CPU seconds per million | 410 (406–435) | 511 (504–519) | 444 (402–489) | | |
| `half` | p99 at 12,500/s | 6.6 (6.4–8.8) | 24 (22–24), on another day | 7.6 (7.3–7.7) | a third of etcd's | met in two runs |
| `steady --nodes 13` | p99, 5 s runs | 16 (14–17) | 54 (42–63) | 19 (14–27) | a third of etcd's | met in two runs |
| `idle` | p50 of one write, 5 s runs | 3.2 (2.9–3.5) | 2.3 (2.2–2.5), on another day | 3.3 (3.2–3.4) | etcd's | **missed** |
| `kill` | worst wait, leader killed; 5 s runs | **84** (73–88) | 1,337 (1,114–1,364), on another day | 60 (55–69) | 250 | met |
| `steady --rate 70000` | p99, 4 s runs | 89 (52–96) | | 111 (107–130) | 100 | met |
| `batch --rate 200000` | p99, 64 a signature; 3 s runs | 43 (36–49) | | 44 (41–65) | 100 | met |
| `most` | single writes/s with a p99 under 100; 5 s runs on a contended host | 55k (54k–60k), at `c3e26a7` | at least 35k | | 2 × etcd's | **missed** then |

- Nine more pairs of 5 s on a quiet host gave 8.1 (7.4–8.5) against 8.4 (7.9–12) for `steady`, at 403 CPU seconds against 418. `kill` gave 60 (53–77) against 62 (59–75).
- The search understates etcd: for `most` it gave 9,450/s once and timed out once. So that figure is from fresh clusters at
  `--rate 35000`, on another day, which held three times with a p99 of 51 (47–74). More was not tried.
- Two further aims are missed: 250,000 batched writes/s, and a steady p99 within twice the floor. The floor, a bare commit
  round with no clients, signatures of writes or state, was 2.4–2.6 ms on a 32-core Xeon.

The other searches were last run on 0.1.0, with `--duration 5s`:

| row | | 0.1.0 | etcd | target | |
|---|---|---|---|---|---|
| `batch` | writes/s, 64 a signature; two runs | 183k and 191k | 46k and 53k | 2 × etcd's | met |
| `reads` | linearizable reads/s; two runs | 247k and 191k | 100k and 96k | 2 × etcd's | on the line |

In batches, fresh clusters of etcd failed at 70,000 and 90,000/s.

## Under faults and uneven load

At 25,000/s, in runs of 5 s, or 10 s for `connections`.

| row | | Tidewater | `03fe72d` | target | |
|---|---|---|---|---|---|
| `pause` | worst wait, leader silent | 615 (584–658) | 606 (605–624) | 1,000 | met |
| `stop` | worst wait, planned stop of the leader | 18 (17–21) | 24 (19–32) | 100 | met |
| `follower` | worst wait, follower killed | 15 (12–27) | 20 (16–21) | 100 | met |
| `large` | p99 with 64,000-byte records mixed in | 11 (9.3–11) | 10 (9.6–11) | 2 × steady | met |
| `burst` | p99 from idle, on nodes just started | 11 (10–12) | 9.8 (9.5–10) | 2 × steady | met |
| `connections` | p99 over 5,000 connections | **12** (11–13) | 21 (14–164) | 2 × steady | met |
| `flood` | the others' p99, while one member offers 300,000/s | 96 (92–110) | 70 (65–82) | 2 × steady | **missed**, and slower |
| | their p50 | 51 (49–52) | 29 (28–35) | | slower |
| | nine pairs on a quiet host: p99 | 57 (53–108) | 55 (47–89) | | **missed** |
| | their p50 | 28 (26–35) | 24 (10–28) | | slower |
| | three runs on a third host: p99 | 70 (69–353) | | | **missed** |

A flood takes every core of the one machine. On `c3e26a7` it got 41,000 to 49,000 writes/s saved on top of the others' 25,000.
On 0.1.0 a flood of 16 writes to a signature left 192,000/s in all, and a node's memory peaked at 1,219 MiB.

The [fault suite](../../docs/promises.md) gives the worst waits while nodes fail and change.

## Three regions

Seven voters (3, 2 and 2) on separate 8-core virtual machines (Zen 5), 80 ms apart, at `b150d8b`. Each region runs
`tidewater bench --rate 8334 --connections 12 --duration 24s`. There is one run of each, and a range covers the two distant regions.

| TCP | clients | p50 | p99 | `2eb7eca`: p50 | p99 |
|---|---|---|---|---|---|
| CUBIC | beside the leader | 83 | 86 | 84 | 87 |
| | distant | **85** | **89–92** | 85 | 90 |
| BBR | beside the leader | 84 | 86 | 84 | 87 |
| | distant | 85 | 153–171 | 85 | 147–148 |

Distant clients gain a round trip by previews. The target is a p99 within 15 ms of one round trip. It is met under CUBIC,
and **missed** under BBR, which [operations.md](../../docs/operations.md) explains. It is also missed on busy hosts: where they took 9 to 32% of the machines' time, `20cc6b3` under CUBIC gave 95–107 beside the
leader and 115–151 elsewhere, and at 180 ms it gave 207–220 and 234–310.

## On a large ledger

With `--bills 3000000`, the p99 of `steady` is 10 (10–13), against 12 (10–12) for `03fe72d`. That of `follower`, in runs of 10 s, is 12 (11–13) against 11 (11–15).
The figures below are from earlier code.

`tidewater generate --bills 5000000 --events 8500000` makes 13.5 million entries, with more bills than the cache is sized for.
Then, 5 s after the nodes start, `tidewater bench --bills 5000000` runs for 20 s. It runs again for 26 s, while three followers in turn are killed
and started a second later.

| | `0038c79` | `2912533` | target | |
|---|---|---|---|---|
| p99, first run | 15 (15–27) | 14 (11–88) | | |
| p99, with the kills | 27 (19–64) | 16 (12–17) | | slower |
| seconds from a start until `/readyz` answers; 18 kills | 1.6 (1.0–2.5) | 2.8 (1.9–4.6) | 2 | met in 15 |

Four minutes in a row were last run on 0.1.0. The p99 of the second, third and fourth was 13, 14 and 40, so a flat p99 was **missed**.
Memory peaked at 1,605 MiB, under the target of 2 GB. Afterwards 45,000/s held for 5 s with a p99 of 35, and 55,000/s with 68.

A write adds 146 bytes to the ledger, and a node's whole folder holds 161–179 for each entry. On the wire it takes 960–980 bytes
among all 7 nodes. With the client, receipt and TLS included, it took 620 in [three regions](#three-regions), or 1,130–1,170 with previews. The generator used 120 CPU seconds per million.

## Joining

`go test ./internal/node/join -run '^$' -bench Join -timeout 1h -entries N`. The large column is one run of 0.1.0, with `-network` on the
ledger above and `-load 10s`. The small one is two runs of earlier code on a similar machine.

| | 2 million entries | 21 million, 3.3 GB | target | |
|---|---|---|---|---|
| idle: until whole | 1.5–2.6 s | 13.8 s, 237 MB/s; confirmed at 5.8 s | 300 MB/s | **missed** |
| at 25,000/s: until confirmed, whole | 4.2–8.2 s, 6.3–8.5 s | 21 s, 44 s | no worse than linear | met |
| p99 of the median second: before, during | 15–22, 13–21 | 14, 18 | 1.5 × | met |
| p99 of the worst second: before, during | during: 22–89 | 15, 36 | 1.5 × | **missed** |
| worst wait during the join | 30–105 | 51 | 250 | met |
| p99 of an old receipt, uncached | 1.2–1.5 | 2.7 | 10 | met |
| peak memory of a node | 952 MiB | 1,725 MiB | 2 GB | met, but not flat |

**An estimate for 400 GB**, which is 123 times the large ledger, if time stays linear and links are as fast as loopback:
idle, 12 minutes until confirmed and 28 until whole; at 25,000 writes/s, 44 and 90 minutes. Nothing near that size was run.

## Gateway and audit

Both figures are from before 0.1.0.

- `tidewater bench --gateway` at `62bbc9a`, three runs of 4 s: 25,000 HTTP requests/s are carried, and the gateway adds
  2.9 (2.6–8.2) ms to p99. The target of 3 ms is met in two runs of three.
- `tidewater audit`, on a busy 32-core EPYC (family 26): 233k and 269k entries/s over 1.25 million entries with a signature each, and 231k
  and 272k over 10 million generated ones. The target of 250,000 is met in half of the runs.

## Not measured

- The worst wait at peak when the leader's disk turns slow, or in a change of nodes with no fault.
- 25 voters and 50 members; any run longer than four minutes.
- A backlog's drain, or anything else, on links narrower than a gigabit.
- On the large ledger: the search for `most`, and every other `compare` row.
- Earlier releases and etcd wherever no figure stands for them.

## Other runs of 0.3.0 at the peak

Seven voters at 25,000 writes/s, in alternating runs of 30 s. Each cell is the p99 in ms, and the nodes' CPU in µs a write.

| builds | the newer | the older |
|---|---|---|
| d04ae6b against ed60c38, on a busy host | 65, 390; 26, 401; 36, 382 | 497, 335; 23, 332; 12, 330 |
| 33c4fff against 63cfece; the host was busy in the first three runs | 44, 368; 10.5, 375; 10.4, 367; 10.7, 363 | 19, 386; 13, 389; 10.6, 371; 10.1, 364 |

An earlier build of 0.3.0 had a p99 of 10.1 (9.4–14.4) and 337 µs (327–363) in six runs, against 9.2 (8.0–11.3) and 317 (302–346) for 0.2.0.

## 0.3.0 at the peak, once more

Three alternating runs of 30 s at 25,000/s, at 8f6a48a. The set before it gave a p99 of 10.2 (10.1–11.2) ms against 9.1 (8.9–20.8), and 367 µs a write against 327.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| p99, ms | 12.07, 11.18, 11.29 | 10.94, 9.58, 9.97 |
| worst wait, ms | 35.8, 26.8, 33.7 | 23.7, 22.7, 22.4 |
| CPU of all nodes, µs a write | 363, 356, 360 | 323, 308, 312 |

## The figures of 0.2.0

These are from the last few builds of 0.2.0, which the linked entries name. 0.1.0 is `89f8e56`.
Waits are in ms unless marked. A figure is the median and (range) of three runs, unless its section says otherwise. No answer was wrong in any run.

### Seven voters on one machine

The machine is virtual, with 32 threads of AMD EPYC (Zen 3), 125 GiB, ext4 and Go 1.26. Seven voters and the load generator share it, and its disk.
The releases take turns, each with default settings, a fresh network and its own generator. The host had other tenants, and was busy in each release's slowest run.

```sh
CGO_ENABLED=0 go build ./cmd/tidewater
./tidewater up --dir net --nodes 7
```

#### At the peak

`tidewater bench --dir net --rate 25000 --duration 60s`

| | 0.2.0 | 0.1.0 | target | |
|---|---|---|---|---|
| p50 | 4.5 (4.2–5.5) | 4.1 (4.1–4.6) | | |
| p99 | **9.8** (9.0–17.3) | 8.5 (8.4–13.0) | no worse than 0.1.0 | **missed** |
| p99.9 | 14 (13–38) | 12 (12–22) | | |
| worst wait | 32 (26–54) | 33 (23–37) | | |
| CPU of all nodes, µs a write | 302 (294–309) | 418 (415–462) | 280 | **missed** |
| memory of the largest node at the end, MiB | 608 (605–634) | 704 (691–709) | 2 GB | met |

A wait counts from when the write was due. The generator's own lateness is part of it: at the p99 that is 2.5 ms for 0.2.0, whose pacers also sign and send, and 1.1 for 0.1.0.

#### A lone write, and a leader that fails

`go -C compare run . --only tidewater --rows idle,kill,pause`. The row `idle` offers 63 writes a second, and the others 25,000. The last two rows are from an earlier build, `905f9ce`.

| row | | 0.2.0 | 0.1.0 | target | |
|---|---|---|---|---|---|
| `idle` | p50 | 2.4 (2.2–2.5) | 2.9 (2.7–6.5) | see the roofline | |
| | a node's mean share of a core, % | 7.6 (7.6–7.9) | 11.0 (10.8–17.6) | 8 | met |
| `kill` | worst wait when the leader is killed | **25** (25–25) | 83 (68–89) | 150 | met |
| `pause` | worst wait when it is stopped with SIGSTOP | **401** (401–402) | 622 (619–634) | 1,000 | met |

The [fault suite](../../docs/promises.md) gives the worst waits while nodes fail and change in other ways.

#### Higher rates, beside etcd

`tidewater bench --dir net --duration 60s`, with the flags shown. A rate counts if its p99 stays under 100 ms.
etcd 3.7.5 has seven members, and no TLS, signatures or receipts. Its figure is the most that it took in 5 s, with no limit on its p99 ([method](../../docs/bench.md#beside-etcd)).

| flags | p99 | etcd, a second | times etcd's | target | |
|---|---|---|---|---|---|
| `--rate 95000` | 39 (30–**134**) | 40,500 (32,900–42,700) | 2.3, in two runs of three | 4 | **missed** |
| `--rate 190000 --batch 64` | 39 (37–40) | 76,600 (57,400–79,400) | 2.5 | 4 | **missed** |
| `--rate 320000 --reads` | 49, in one run | 99,400 (96,400–102,400) | 3.2 | 2 | met |

105,000 single writes held in one run of two. 220,000 in batches did not hold.

#### Against the roofline

Each ratio is a figure over the [best known](../../docs/roofline.md) of `go run ./cmd/tidewater-roofline --dir .`. The first two rows have [runs of their own](../decisions/round-traced.md),
with the roofline taken just before each. The others are rough, since it ran on another machine of the same kind.

| | best known | 0.2.0 | target | |
|---|---|---|---|---|
| p99 at the peak | 3.0 (2.8–3.4) | 3.2 × (3.0–4.5) | 1.5 × | **missed** |
| CPU of all nodes, µs a write | 200 (198–235) | 1.3–1.5 × | 1.0 × | **missed** |
| a lone write's p50 | 1.7 | 1.3–1.5 × | 1.2 × | **missed** |
| single writes a second | 217,000 | 0.44 × | 0.6 × | **missed** |
| writes a second, 64 to a signature | 932,000 | 0.20 × | 0.4 × | **missed** |

#### The gateway, a flood and many connections

These are short runs, of 8 to 25 s, at 25,000 writes a second.

| | | target | |
|---|---|---|---|
| p99 through [a gateway](../../docs/bench.md#the-gateway), over the SDK's | 1.25 (1.15–1.32) | 1.3 | met in two runs of three |
| p99 with `--connections 5000`, in one run | 10.1 | as over 64 | met |
| the others' p99 beside `--flood 300000`, in two runs | 17, 22 | 3 × that without it | met |
| a node's memory beside that flood, MiB | 964 | 1.2 × the 519–528 without it | **missed** |

### Three regions on separate machines

Seven voters (3, 2 and 2) or thirteen (5, 4 and 4) are in regions A, B and C, which are 80 (A–B), 160 (A–C) and 180 ms (B–C) apart. Each region has a `tidewater bench`.
Together they offer 25,000 writes/s, in packets of 1,500 bytes. The machines are virtual, with 6 or 8 cores. They were slow and uneven, and tunnel their packets with their own cores.

#### With no fault

Three numbers are the p99 for clients in A, B and C. The floor is one round trip to a majority: 80, 80 and 160 ms. The first row has runs of 60 s, and the others of about 20 s.
Thirteen voters shared eight or nine machines. [The journal](../decisions/between-regions.md#every-row) has every run, also the worse ones in which a relay's machine was starved.

| links | voters | 0.2.0 | 0.1.0 |
|---|---|---|---|
| clean | 7 | 98, 107, 186 (97–100, 105–108, 183–186) | 114, 145, 244 |
| | 13 | 112, 122, 209 | |
| 0.1% loss | 7 | 104, 112, 188 | did not finish |
| | 13 | 106, 120, 206, in one run | |
| 1% loss | 7 | 101–102, 106–108, 195–204, in two runs | |
| | 13 | 112, 124, 255, in one run | |
| 100 Mbit/s between regions | 13 | 142, 117, 212 | |

- A bare echo beside the first row had a p99 of 84, 84 and 164. The target is within 5 ms of it, and is **missed**. So are the looser ones, of 25 ms over the floor with up to
  0.1% loss, and of 40 ms at 100 Mbit/s.
- With 1% loss the worst wait was 291 ms, and while a node joined at 100 Mbit/s 1.6 s. Both meet the bound of 2 s.
- The leader sends about 130 Mbit/s in all, with 7 voters or 13, for a target of 300. With 7, 0.1.0 sent 305.
- Twenty-five voters in five regions held the peak, with a worst wait of 509 ms.

#### While nodes fail

Each figure is a run's worst wait in seconds, on a ledger of about 240,000 entries. 0.1.0 ran once, with 7 voters. [The journal](failures-measured.md) has the method.

| fault | clients | 7 voters | 13 voters | 0.1.0 | target | |
|---|---|---|---|---|---|---|
| the leader is killed | spread | 0.50 (0.43–0.51) | 0.40 (0.39–0.41) | 1.59 | 0.6 | met |
| | all in C | 0.45 (0.37–0.57) | 0.39 (0.39–0.46) | | 0.6 | met |
| it goes silent | spread | 0.87 (0.86–0.93) | 0.88 (0.77–0.90) | 2.46 | 0.9 | met in five runs of six |
| | all in C | 0.72 (0.67–0.77) | 0.75 (0.72–0.77) | | 0.9 | met |
| its region is cut off | spread | 1.53 (1.51–1.55) | 1.54 (1.49–1.59) | 2.87 | 1.2 | **missed** |
| | all in C | 1.04 (1.00–1.11) | 1.10 (1.08–1.14) | | 1.2 | met |
| any of these, while 3 of 7 retire | spread | 1.03–1.45 | | | as above | **missed** |
| all nodes are killed for 4 s | spread | 1.91 (1.77–1.99) | 1.96 (1.96–2.23) | | 2 | met in five runs of six |
| for 8 s | spread | 2.48 (2.25–2.54) | 2.65 (2.63–2.87) | 5.85 | 2 | **missed** |

A blackout's wait counts from when a majority's ports are open. The leader's processors are [the limit](../decisions/drain.md) there.
The fault suite's traffic is harder, and [its waits](../../docs/promises.md#where-the-bound-breaks) are longer.

### An old ledger

Three voters each have an 8-core machine and a disk. The ledger has 100 million entries and 30 million live bills, and the store holds the filters of 720 million keys.
[The journal](a-disk-each.md) has every run, and [sizing](../../docs/sizing.md) what follows from them.

| | | target | |
|---|---|---|---|
| 25,000 writes/s for 30 minutes, in one run | held | | met |
| each minute's p99 | 25–54, against a fresh ledger's 22 | within 5 ms | **missed** |
| reads; bytes written, for each write | 0.83; 615 | 0.95; 700 | met |
| most memory, MB | 2,020 in that run; 1,790 in short runs of a later build | 2,000 | not shown |
| CPU over a fresh ledger's, µs a write | 21–23 | 15 | **missed** |
| ready after a kill, s | 1.2–3.8; once 10.7, on a starved host | 2 | **missed** |
| a new write after a pause of all nodes for 8 s, s | 1.7–2.6 | 2 | **missed** |
| the others' p99 in the worst second of a join | 59, against 30 | 1.5 × | **missed** |

## Builds on the way to 0.4.0

Twelve voters shared a virtual machine of 32 threads (Zen 3). The top rate and the serial time are of `1c580d77`, and [another entry](twelve-on-one-machine.md) has every run of them.
Times are in ms unless marked, as the median and (range) of three runs.

### The top rate

A rate is held if it lasts 60 s with a p99 under 100 ms. Each rate ran once, with `--batch 64 --live 300000 --duration 60s`, so the limits are only roughly known.

| | writes a second that held, and their p99 | that did not | that did not, on a starved host |
|---|---|---|---|
| the new build | **153,000**: 39 | | 168,000: 506; 180,000: 243 |
| 0.3.0 | 90,000: 73 | 106,000: 153 | 125,000: writes timed out |

The rates that held differ by a factor of 1.7. That meets the least gain of 1.5, unless 0.3.0 can hold over 102,000. The target of 2.5 is **missed**.

The leader's *serial time* is that of the work which only one core at a time can do. Here it is the rise of `tidewater_ordered_seconds_total` for each committed entry. 0.3.0 lacks that metric.
It counts time by the clock, so on this full machine it includes waits for a core. [A profile](../decisions/budget-of-a-write.md) gave 1.8 µs of CPU in a batch, which also misses both goals.

| serial time, µs a write | the new build | least gain | target |
|---|---|---|---|
| signed alone, at 60,000 a second for 6 s | 9.2 (9.1–9.9) | 2.6, **missed** | 1.5, **missed** |
| in batches of 64, at the three rates above | 3.6 (3.3–4.1) | 1.3, **missed** | 0.8, **missed** |

### The other interfaces

Twelve voters run on the same kind of machine, and `tidewater generate --bills 250000 --events 750000` fills their ledger. The releases take turns, each with a new network.
A time is that of the whole command, from its start to its exit. The commands that take under 0.1 s are repeated 10 or 20 times in each run, which gives their mean. The last two rows are runs of 3 s of `tidewater bench`.
The host was short of processors in two of the three runs of 0.3.0, so compare with the low end of its range too. [The journal](../decisions/other-interfaces.md) has every run.

| | the new build, at `797e7fd9` | 0.3.0 | target: no slower |
|---|---|---|---|
| `record put` | 46 (44–47) | 49 (40–74) | within its range |
| `record get` | 44 (42–48) | 40 (40–43) | **missed** |
| `status` | 63 (61–66) | 52 (46–53) | **missed** |
| `receipt` | 54 (52–60) | 56 (43–79) | within its range |
| `verify` | 25 (24–27) | 29 (28–52) | met |
| `list --limit 1000` | 51 (47–54) | 75 (69–85) | met |
| the same as a [checked read](../../docs/sdk.md#checked-reads) | 46 (43–52) | 53 (44–59) | within its range |
| a member's `feed` | 2,111 (2,058–2,319) | 7,298 (5,905–7,785) | met |
| the same as a checked read | 3,906 (3,802–4,188) | 7,031 (6,032–7,149) | met |
| `feed --all` | 3,003 (2,895–3,052) | 14,064 (12,841–14,788) | met |
| `export` | 3,140 (3,040–4,133) | 3,315 (1,429–4,620) | within its range |
| `audit` | 1,470 (1,435–1,513) | 2,062 (1,911–2,183) | met |
| `bill issue --from`, with 20,000 bills and their receipts | 5,997 (5,629–11,525) | 12,824 (4,798–14,614) | within its range |
| p99 of 100,000 linearizable reads a second | 16.6 (16.2–17.4) | 13.3 (11.6–14.1) | **missed** |
| p99 of 25,000 writes a second through [a gateway](../../docs/bench.md#the-gateway) | 12.0 (12.0–12.2) | 17.2 (15.1–18.1) | met |

## Opening the store

A store of 120 million rows, with the filters of 720 million, opened in 0.3 to 0.8 s on a disk of 3 GB/s, and in up to 1.7 s on a busy one. The build and the command of that run are not recorded here.
