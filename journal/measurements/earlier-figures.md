# Earlier figures

This was docs/performance.md until 0.2.0. Its figures are of 0.1.0 and of the builds before and around it, with Pebble as the store and with previews.
[Today's page](../../docs/performance.md) has the current ones.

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
