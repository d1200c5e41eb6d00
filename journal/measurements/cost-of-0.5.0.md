# What the fixes of 0.5.0 cost on the write path

12 voters and the load generator shared one virtual machine of 32 threads (AMD EPYC) that ran nothing else. The two builds took turns, 0.4.0 first. The fixes were timed together, and not one by one.

```sh
tidewater up --dir net --nodes 12
tidewater bench --dir net --rate 25000 --duration 30s --shared
```

| build | p50, ms | p99, ms | worst, ms | CPU of all nodes, µs a write | largest node, MiB | the threads' wait for the host, s |
|---|---|---|---|---|---|---|
| 0.4.0 | 6.38 | 11.43 | 29 | 353 | 457 | 10.5 |
| 5c6bcafc | 6.24 | 10.62 | 31 | 343 | 484 | 3.8 |
| 0.4.0 | 5.99 | 12.41 | 64 | 325 | 459 | 9.7 |
| 5c6bcafc | 6.08 | 10.28 | 29 | 338 | 483 | 0.8 |
| 0.4.0 | 5.79 | 9.45 | 25 | 310 | 464 | 0.5 |
| 5c6bcafc | 5.94 | 10.36 | 42 | 328 | 479 | 0.5 |

The host starved the first two runs of 0.4.0, so the medians flatter the fixes. The last pair is the fair one: 10% more at the p99, and 6% more CPU.

## The later fixes

These are the fixes of late writes, of a dishonest leader's tails, of profiles and of buckets. The method was the same, with the code before them first.

| build | p50, ms | p99, ms | worst, ms | CPU of all nodes, µs a write | largest node, MiB | the threads' wait for the host, s |
|---|---|---|---|---|---|---|
| ba674ce0 | 8.94 | 94.53 | 197 | 396 | 473 | 167 |
| 385072c2 | 21.44 | 68.35 | 145 | 399 | 477 | 355 |
| ba674ce0 | 7.10 | 46.21 | 134 | 376 | 480 | 160 |
| 385072c2 | 7.43 | 36.35 | 101 | 382 | 487 | 91 |
| ba674ce0 | 15.50 | 73.28 | 242 | 391 | 493 | 250 |
| 385072c2 | 11.11 | 33.63 | 64 | 403 | 481 | 179 |

The host starved every run, so the waits show nothing. Each pair has 1 to 3% more CPU, which is within the spread of the runs.

## A gateway that keeps a log of writes

The same network had one gateway with a named token, so every write was logged. The load was `tidewater bench --gateway URL --member DIR --rate 25000 --duration 15s`.

| build | p50, ms | p99, ms | worst, ms | the gateway's CPU, µs a write |
|---|---|---|---|---|
| 0.4.0 | 7.00 | 72.96 | 223 | 230 |
| 59fdec42 | 11.49 | 20.38 | 36 | 227 |
| 0.4.0 | 6.35 | 12.00 | 30 | 214 |
| 59fdec42 | 11.17 | 20.62 | 35 | 225 |
| 0.4.0 | 6.36 | 11.75 | 24 | 212 |
| 59fdec42 | 11.05 | 21.41 | 47 | 225 |

The two syncs of the log add about 5 ms to the p50, and 9 ms to the p99. We do not know why the first run of 0.4.0 was slow.

## The timers' budget and the bound on short links

Twelve voters on 32 threads took `tidewater bench --shared` for 10 s at 25,000 writes/s, and then for 3 s at 100,000. The builds took turns. No cost shows beside the spread.

| build | p99 at 25,000, ms | p99 at 100,000, ms |
|---|---|---|
| 485f48ad | 15.03, 10.37, 10.28 | 107.8, 29.1, 45.6 |
| c09bfab3 | 9.93, 10.26, 12.24 | 38.8, 34.6, 111.9 |
