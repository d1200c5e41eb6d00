# The figures of 0.4.0, beside 0.3.0 and the baseline

These are all the runs behind the figures that the manual gave for 0.4.0. In every one, no answer was wrong and no write ended as unknown.

## Method

One new virtual machine with 32 threads of AMD EPYC (Zen 3) ran them all. "New" is `5186044a`, 0.3.0 is `37537ab` with the flag `--shared` added to its benchmark, and the baseline is `137dc91`.
0.3.0 and the new build took three turns each, 0.3.0 first. A turn ran the loads below in their order, and the baseline ran at the end of each turn of 0.3.0. Each load had a fresh network:

```sh
CGO_ENABLED=0 go build ./cmd/tidewater
./tidewater up --dir net --nodes 12
./tidewater bench --dir net --json --rate 25000 --duration 60s --shared   # or the flags of another row
./tidewater down --dir net && rm -r net
```

- Waits are in ms. CPU is that of all nodes, in µs a write, and cannot be compared where a leader fails. MiB is the largest node's memory at the end.
- "Host wait" is how long the machine's threads waited for their host in the whole turn, so we cannot tell which load suffered. Over about 7 s we call the host starved, as it was in each build's second turn.

## The peak

These ran with `--rate 25000 --duration 60s`.

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB |
|---|---|---|---|---|---|---|---|---|
| `--shared` | 0.3.0 | 5.8 | 24,997 | 6.21 | 14.65 | 101.02 | 519.1 | 610 |
| | new | 2.0 | 24,998 | 5.57 | 8.99 | 24.65 | 297.2 | 551 |
| | 0.3.0 | 12.1 | 24,997 | 5.66 | 12.59 | 28.39 | 482.6 | 623 |
| | new | 29.1 | 24,997 | 6.11 | 12.92 | 42.02 | 330.1 | 555 |
| | 0.3.0 | 3.4 | 24,996 | 5.70 | 12.55 | 30.89 | 483.1 | 615 |
| | new | 5.1 | 24,997 | 5.56 | 9.29 | 27.74 | 296.0 | 561 |
| signed alone | 0.3.0 | 5.8 | 24,997 | 6.25 | 15.41 | 55.72 | 526.6 | 614 |
| | baseline | 5.8 | 24,998 | 8.37 | 23.80 | 112.42 | 690.5 | 1,336 |
| | new | 2.0 | 24,997 | 5.53 | 10.83 | 39.09 | 421.3 | 552 |
| | 0.3.0 | 12.1 | 24,997 | 6.25 | 14.83 | 52.98 | 527.6 | 625 |
| | baseline | 12.1 | 24,996 | 9.05 | 23.98 | 68.05 | 687.0 | 1,276 |
| | new | 29.1 | 24,998 | 5.21 | 9.52 | 32.13 | 405.0 | 563 |
| | 0.3.0 | 3.4 | 24,997 | 6.06 | 14.59 | 61.37 | 519.5 | 619 |
| | baseline | 3.4 | 24,997 | 7.92 | 19.58 | 61.67 | 668.8 | 1,280 |
| | new | 5.1 | 24,997 | 5.71 | 10.98 | 38.23 | 429.6 | 554 |

With each write signed alone, the medians of CPU have a ratio of 0.80004, for a goal of 0.8. The three pairs gave 0.80, 0.77 and 0.83, so these runs cannot say on which side of the goal the code lies.

## A lone write, and the loss of the leader

These ran with `--duration 4s`. A signal went to the leader 3 s after the benchmark started, at `--rate 25000`, once its metric `tidewater_leads` had shown that it led. A stopped leader was not resumed.
The leader was n1, except before the new build's second `SIGSTOP`, when it was n2.

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB |
|---|---|---|---|---|---|---|---|---|
| `--rate 63` | 0.3.0 | 5.8 | 63 | 2.73 | 4.06 | 4.30 | 16,852.9 | 94 |
| | new | 2.0 | 63 | 2.93 | 4.43 | 5.58 | 16,507.9 | 100 |
| | 0.3.0 | 12.1 | 63 | 2.86 | 4.66 | 5.52 | 16,507.6 | 95 |
| | new | 29.1 | 63 | 2.65 | 4.02 | 4.23 | 14,013.1 | 98 |
| | 0.3.0 | 3.4 | 63 | 2.70 | 3.90 | 4.24 | 16,248.6 | 93 |
| | new | 5.1 | 63 | 3.04 | 4.51 | 5.15 | 16,193.4 | 98 |
| `SIGKILL` | 0.3.0 | 5.8 | 24,961 | 6.03 | 35.80 | 79.62 | 449.4 | 415 |
| | new | 2.0 | 24,975 | 5.53 | 13.97 | 33.88 | 399.7 | 331 |
| | 0.3.0 | 12.1 | 24,974 | 5.95 | 48.47 | 85.87 | 440.9 | 398 |
| | new | 29.1 | 24,976 | 5.20 | 10.59 | 25.54 | 380.9 | 336 |
| | 0.3.0 | 3.4 | 24,960 | 5.55 | 14.78 | 35.97 | 444.8 | 395 |
| | new | 5.1 | 24,972 | 5.69 | 12.08 | 31.04 | 388.8 | 298 |
| `SIGSTOP` | 0.3.0 | 5.8 | 24,980 | 6.59 | 410.87 | 506.14 | 420.0 | 401 |
| | new | 2.0 | 24,974 | 5.91 | 388.09 | 474.42 | 398.5 | 363 |
| | 0.3.0 | 12.1 | 24,962 | 6.74 | 425.98 | 509.23 | 419.6 | 405 |
| | new | 29.1 | 24,968 | 5.75 | 359.42 | 402.91 | 391.2 | 359 |
| | 0.3.0 | 3.4 | 24,970 | 6.27 | 413.43 | 509.25 | 411.5 | 406 |
| | new | 5.1 | 24,974 | 5.87 | 344.57 | 407.33 | 404.6 | 352 |

A lone write's p50 was 0.2 and 0.3 ms longer than 0.3.0's in two pairs, and 0.2 ms shorter in the other. A run has only about 250 writes. We did not look for a cause.

## The p99 against the rate

These ran with `--shared --duration 4s`, which is too short to show that a rate holds. [The plot](p99-of-0.4.0.svg) has their medians and ranges.

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB |
|---|---|---|---|---|---|---|---|---|
| `--rate 25000` | 0.3.0 | 5.8 | 24,973 | 6.12 | 13.18 | 22.84 | 463.5 | 395 |
| | new | 2.0 | 24,966 | 5.79 | 9.35 | 23.62 | 312.8 | 314 |
| | 0.3.0 | 12.1 | 24,979 | 5.61 | 12.30 | 25.63 | 467.5 | 397 |
| | new | 29.1 | 24,967 | 5.87 | 11.39 | 37.37 | 312.3 | 323 |
| | 0.3.0 | 3.4 | 24,978 | 6.01 | 12.44 | 22.32 | 462.2 | 398 |
| | new | 5.1 | 24,969 | 5.81 | 9.26 | 21.65 | 305.9 | 306 |
| `--rate 50000` | 0.3.0 | 5.8 | 49,847 | 8.01 | 18.81 | 39.90 | 329.8 | 428 |
| | new | 2.0 | 49,902 | 6.30 | 10.74 | 27.82 | 219.0 | 385 |
| | 0.3.0 | 12.1 | 49,869 | 7.25 | 19.85 | 57.01 | 322.2 | 427 |
| | new | 29.1 | 49,891 | 6.18 | 10.47 | 37.12 | 212.3 | 387 |
| | 0.3.0 | 3.4 | 49,930 | 7.28 | 17.35 | 36.14 | 322.7 | 422 |
| | new | 5.1 | 49,921 | 6.13 | 10.68 | 23.22 | 218.8 | 386 |
| `--rate 75000` | 0.3.0 | 5.8 | 74,816 | 10.85 | 32.35 | 64.88 | 252.7 | 457 |
| | new | 2.0 | 74,883 | 6.54 | 12.39 | 42.60 | 187.4 | 399 |
| | 0.3.0 | 12.1 | 74,862 | 11.04 | 27.72 | 50.13 | 252.4 | 451 |
| | new | 29.1 | 74,880 | 6.52 | 13.29 | 36.17 | 187.7 | 402 |
| | 0.3.0 | 3.4 | 74,766 | 11.95 | 37.24 | 98.29 | 249.6 | 444 |
| | new | 5.1 | 74,875 | 6.96 | 11.76 | 43.32 | 197.8 | 404 |
| `--rate 100000` | 0.3.0 | 5.8 | 99,755 | 18.20 | 58.49 | 103.76 | 209.3 | 449 |
| | new | 2.0 | 99,868 | 7.51 | 18.73 | 44.12 | 166.3 | 412 |
| | 0.3.0 | 12.1 | 99,503 | 17.80 | 74.49 | 137.56 | 205.0 | 458 |
| | new | 29.1 | 99,777 | 7.13 | 16.29 | 105.02 | 163.0 | 418 |
| | 0.3.0 | 3.4 | 99,562 | 19.53 | 59.93 | 104.44 | 205.5 | 448 |
| | new | 5.1 | 99,720 | 7.61 | 17.71 | 44.94 | 169.5 | 418 |

## What was not repeated

We had planned to run the top rate in batches, the serial time, the other interfaces, seven voters, the roofline and etcd on this build too, and ran out of time.
[The earlier figures](earlier-figures.md#builds-on-the-way-to-040) have the first three from builds on the way to it.
