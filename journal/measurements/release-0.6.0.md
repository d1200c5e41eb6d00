# The figures of 0.6.0, beside 0.5.0 and the first version

These are all the runs behind [the manual's figures for one machine](../../docs/performance.md). No answer was wrong in any of them.

## Method

"New" is the code of `dab14bad`, 0.5.0 is `01f8fcb3`, and the first version is `137dc91`. Each series had a new virtual machine with 32 threads of AMD EPYC.
The two builds took three turns each, the older first, and the rows of a load are in that order. Each load had a fresh network of twelve voters.

```sh
CGO_ENABLED=0 go build ./cmd/tidewater
scripts/time-main-job tidewater 60 shared           # or the seconds and load of another row
scripts/time-bulk-issue tidewater 100000 clear sealed
scripts/time-interfaces tidewater 1000000           # each release's own copy
```

- Waits are in ms. CPU is that of all nodes, in µs a write, and cannot be compared where a leader fails. MiB is the largest node's memory at the end.
- "Host wait" is how long the machine's threads waited for their host in the whole turn, so we cannot tell which load suffered.
- A trial of the scripts came first, with runs of 2 s on an earlier commit and no record of the host's wait. It is not counted. Its worst wait after `STOP` was 704 ms.

## The goals

| goal | measured | |
|---|---|---|
| the nodes' CPU at the peak is 0.75 of 0.5.0's, and at best 0.6 | 0.92 by the medians; the pairs gave 0.82, 0.88 and 0.96 | **missed** |
| the p99 there is at most 2 ms longer | 1.2 longer; the quiet pairs gave 0.7 and 1.4 | met |
| a lone write waits no longer | a p50 of 3.0 against 2.9, over six pairs | not shown |
| a node takes under 2 GB | at most 583 MiB, up to 100,000 writes a second | met |
| a failed leader costs under 2 s | at most 467 ms in the series beside 0.5.0; up to 8.9 s on the starved host below | met, but for that host |
| sealed calls have 1.2 times the clear p99 | 4.9 times, or 2.5 with 12 threads for the generator | **missed** |
| they take 1.2 times the nodes' CPU | 1.23 | **missed** |
| bulk issue with receipts is 5 times as fast, and at best 10 | 4.2 times, or 3.2 sealed | **missed** |

## The main job, beside 0.5.0

A turn of 0.5.0 took 145 s, and one of the new build 215 s. The host was short of processors in the first turn of each.

| load | build | host wait, s | saved a second | p50 | p99 | p99.9 | worst | unknown | CPU | generator's CPU | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `shared`, 60 s | 0.5.0 | 326.9 | 24,996 | 7.69 | 18.89 | 24.19 | 43.34 | 0 | 377.8 | 61.4 | 558 |
| | new | 190.8 | 24,997 | 6.93 | 14.04 | 18.76 | 32.99 | 0 | 310.8 | 55.8 | 578 |
| | 0.5.0 | 1.7 | 24,997 | 5.77 | 9.54 | 12.59 | 27.46 | 0 | 324.1 | 56.3 | 546 |
| | new | 2.1 | 24,996 | 6.14 | 10.26 | 14.11 | 24.46 | 0 | 285.5 | 51.9 | 583 |
| | 0.5.0 | 2.4 | 24,997 | 5.62 | 9.27 | 11.96 | 25.52 | 0 | 310.0 | 52.5 | 566 |
| | new | 5.2 | 24,997 | 6.40 | 10.70 | 14.64 | 21.44 | 0 | 298.4 | 52.7 | 575 |
| `alone`, 20 s | 0.5.0 | 326.9 | 24,994 | 11.08 | 29.88 | 44.47 | 73.90 | 0 | 484.1 | 88.3 | 483 |
| | new | 190.8 | 24,995 | 6.95 | 18.97 | 24.15 | 33.44 | 0 | 433.5 | 85.3 | 487 |
| | 0.5.0 | 1.7 | 24,994 | 5.33 | 9.85 | 13.61 | 26.79 | 0 | 425.1 | 85.6 | 492 |
| | new | 2.1 | 24,993 | 6.40 | 11.15 | 25.10 | 41.83 | 0 | 408.4 | 82.2 | 496 |
| | 0.5.0 | 2.4 | 24,995 | 5.53 | 10.06 | 13.19 | 28.85 | 0 | 436.1 | 87.1 | 474 |
| | new | 5.2 | 24,991 | 6.74 | 11.90 | 14.67 | 19.96 | 0 | 426.0 | 84.3 | 489 |
| `alone@63`, 10 s | 0.5.0 | 326.9 | 63 | 2.91 | 4.69 | 5.22 | 5.37 | 0 | 16,308 | 1,994 | 137 |
| | new | 190.8 | 63 | 3.26 | 5.37 | 6.55 | 6.96 | 0 | 18,620 | 2,085 | 144 |
| | 0.5.0 | 1.7 | 63 | 2.66 | 4.36 | 5.40 | 6.48 | 0 | 14,752 | 1,894 | 135 |
| | new | 2.1 | 63 | 2.89 | 46.84 | 89.21 | 93.03 | 0 | 16,522 | 1,888 | 144 |
| | 0.5.0 | 2.4 | 63 | 2.66 | 4.41 | 5.08 | 5.22 | 0 | 14,988 | 1,761 | 135 |
| | new | 5.2 | 63 | 3.39 | 5.41 | 6.41 | 6.91 | 0 | 19,353 | 2,163 | 145 |
| `shared@50000`, 10 s | 0.5.0 | 326.9 | 49,955 | 7.31 | 23.48 | 31.19 | 55.77 | 0 | 244.6 | 46.8 | 431 |
| | new | 190.8 | 49,969 | 6.99 | 18.79 | 24.92 | 30.10 | 0 | 203.6 | 43.3 | 447 |
| | 0.5.0 | 1.7 | 49,967 | 6.19 | 11.44 | 15.94 | 25.20 | 0 | 222.7 | 43.0 | 433 |
| | new | 2.1 | 49,969 | 6.85 | 11.79 | 14.43 | 19.54 | 0 | 190.8 | 39.7 | 461 |
| | 0.5.0 | 2.4 | 49,956 | 6.46 | 11.67 | 14.68 | 42.05 | 0 | 227.3 | 43.3 | 426 |
| | new | 5.2 | 49,957 | 7.41 | 13.21 | 16.03 | 22.40 | 0 | 210.9 | 42.8 | 459 |
| `shared@100000`, 10 s | 0.5.0 | 326.9 | 99,834 | 16.54 | 32.89 | 42.04 | 104.63 | 0 | 179.2 | 29.2 | 495 |
| | new | 190.8 | 99,820 | 12.71 | 38.75 | 55.83 | 72.62 | 0 | 157.8 | 30.5 | 499 |
| | 0.5.0 | 1.7 | 99,700 | 11.07 | 30.09 | 40.70 | 163.34 | 0 | 188.5 | 31.5 | 503 |
| | new | 2.1 | 99,908 | 10.33 | 20.92 | 26.67 | 32.83 | 0 | 153.2 | 33.5 | 500 |
| | 0.5.0 | 2.4 | 99,912 | 11.26 | 26.44 | 33.18 | 226.88 | 0 | 187.0 | 31.5 | 497 |
| | new | 5.2 | 99,908 | 10.77 | 22.49 | 28.04 | 34.18 | 0 | 161.9 | 34.8 | 506 |
| `KILL`, 6 s | 0.5.0 | 326.9 | 24,956 | 5.54 | 19.63 | 38.75 | 51.11 | 0 | 404.2 | 95.1 | 413 |
| | new | 190.8 | 24,983 | 9.19 | 28.46 | 41.88 | 55.09 | 0 | 383.8 | 85.1 | 422 |
| | 0.5.0 | 1.7 | 24,946 | 5.74 | 18.79 | 31.67 | 52.80 | 0 | 408.3 | 93.8 | 415 |
| | new | 2.1 | 24,982 | 6.58 | 12.33 | 23.82 | 30.60 | 0 | 346.6 | 82.8 | 415 |
| | 0.5.0 | 2.4 | 24,982 | 5.84 | 27.24 | 55.35 | 60.32 | 0 | 401.1 | 92.4 | 415 |
| | new | 5.2 | 24,977 | 6.94 | 13.78 | 25.24 | 37.40 | 0 | 370.4 | 85.7 | 399 |
| `STOP`, 6 s | 0.5.0 | 326.9 | 24,981 | 9.56 | 401.15 | 465.40 | 482.00 | 0 | 412.8 | 95.5 | 419 |
| | new | 190.8 | 24,956 | 7.19 | 358.91 | 401.66 | 457.03 | 0 | 342.3 | 83.2 | 422 |
| | 0.5.0 | 1.7 | 24,971 | 5.91 | 372.47 | 412.41 | 515.23 | 0 | 402.2 | 93.7 | 409 |
| | new | 2.1 | 24,969 | 7.29 | 356.35 | 412.15 | 467.08 | 0 | 335.9 | 79.3 | 413 |
| | 0.5.0 | 2.4 | 24,966 | 5.89 | 346.11 | 403.96 | 414.18 | 0 | 396.5 | 91.8 | 411 |
| | new | 5.2 | 24,954 | 7.82 | 374.27 | 415.74 | 462.04 | 0 | 357.1 | 85.1 | 417 |
| `clear`, 20 s | new | 190.8 | 24,989 | 6.84 | 12.55 | 17.23 | 27.39 | 0 | 275.4 | 90.6 | 423 |
| | new | 2.1 | 24,990 | 6.41 | 11.06 | 15.02 | 26.45 | 0 | 265.6 | 85.3 | 424 |
| | new | 5.2 | 24,988 | 6.60 | 13.24 | 20.27 | 26.94 | 0 | 273.9 | 87.7 | 437 |
| `sealed`, 20 s | new | 190.8 | 24,988 | 8.36 | 60.92 | 96.19 | 218.24 | 0 | 338.9 | 232.5 | 469 |
| | new | 2.1 | 24,991 | 7.83 | 53.47 | 93.18 | 175.18 | 0 | 334.3 | 230.8 | 456 |
| | new | 5.2 | 24,990 | 8.11 | 69.50 | 115.39 | 193.70 | 0 | 337.5 | 232.3 | 464 |
| the same with `GENERATOR_THREADS=12` | new | 190.8 | 24,990 | 6.59 | 27.72 | 52.92 | 117.72 | 0 | 326.2 | 247.7 | 474 |
| | new | 2.1 | 24,989 | 6.81 | 31.77 | 54.68 | 95.79 | 0 | 317.1 | 240.2 | 464 |
| | new | 5.2 | 24,993 | 7.34 | 35.19 | 65.34 | 129.22 | 0 | 340.7 | 255.7 | 465 |

In the two quiet pairs, the new build's p50 at the peak is 0.4 to 1.2 ms longer than 0.5.0's, and its p99 0.7 to 1.8. At 100,000 a second it is the quicker, and its worst wait is 33 and 34 ms against 163 and 227.
[The sealed tail is mostly the generator's](sealed-on-one-machine.md), which seals for all twelve members.

### A lone write

Above, the new build's p50 is longer in all three pairs, by 0.2 to 0.7 ms. One of its runs also had a wait of 93 ms on a quiet host, and we do not know why.
So we added three pairs to the next series. Neither showed again there. The manual counts all six.

| load | build | host wait, s | saved a second | p50 | p99 | p99.9 | worst | unknown | CPU | generator's CPU | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `alone@63`, 10 s | 0.5.0 | 2.6 | 63 | 3.13 | 4.68 | 5.25 | 6.49 | 0 | 16,997 | 1,894 | 136 |
| | new | 4.8 | 63 | 2.92 | 4.96 | 5.37 | 5.67 | 0 | 17,368 | 2,026 | 146 |
| | 0.5.0 | 2.0 | 63 | 3.05 | 4.81 | 5.26 | 5.95 | 0 | 17,050 | 1,970 | 137 |
| | new | 1.4 | 63 | 3.11 | 4.70 | 4.96 | 4.99 | 0 | 17,612 | 2,176 | 144 |
| | 0.5.0 | 5.4 | 63 | 2.92 | 4.71 | 5.75 | 6.00 | 0 | 15,803 | 1,870 | 137 |
| | new | 1.0 | 63 | 2.88 | 4.35 | 5.06 | 5.12 | 0 | 16,485 | 2,216 | 144 |

## Bulk issue and the other interfaces

The host wait was 2.6, 2.0 and 5.4 s in the turns of 0.5.0, and 4.8, 1.4 and 1.0 s in those of the new build. A turn took about 110 s.
After each issue of 100,000 bills, the receipts were counted and twenty were verified.

| 100,000 bills with receipts | 0.5.0 | new | new, sealed |
|---|---|---|---|
| seconds | 24.80, 29.27, 29.14 | 6.96, 8.17, 6.93 | 9.24, 9.09, 9.30 |
| the command's CPU, s | 94, 100, 98 | 38, 44, 42 | 74, 73, 75 |

The other interfaces ran on a clear ledger of a million entries. Times are in ms.

| | 0.5.0 | new |
|---|---|---|
| `record put` | 36, 38, 35 | 40, 38, 37 |
| `record get` | 33, 33, 30 | 36, 34, 31 |
| `status` | 51, 34, 32 | 33, 33, 33 |
| `receipt` | 74, 48, 44 | 49, 42, 43 |
| `verify` | 38, 23, 23 | 26, 28, 26 |
| a list of 1,000 | 48, 47, 45 | 46, 42, 37 |
| the same, checked | 47, 34, 34 | 46, 43, 42 |
| a member's first feed | 2,253, 2,282, 2,212 | 2,231, 2,174, 1,912 |
| its second | 1,998, 2,175, 2,105 | 1,806, 1,765, 1,691 |
| the same, checked | 3,627, 3,808, 3,600 | 2,546, 2,441, 2,361 |
| the whole feed | 2,680, 2,834, 2,639 | 3,016, 2,874, 2,774 |
| `export` | 1,957, 4,654, 3,495 | 4,568, 4,218, 4,102 |
| `audit` | 2,046, 1,539, 1,630 | 1,552, 1,396, 1,415 |
| an issue of 20,000 bills | 5,461, 14,591, 9,339 | 2,680, 2,844, 2,712 |
| p99 of 100,000 reads a second | 8.9, 8.4, 9.4 | 9.3, 7.9, 8.3 |
| p99 of one member's 25,000 writes a second, by the SDK | 38.7, 12.4, 11.3 | 120.8, 12.4, 10.0 |
| the same through a gateway | 13.3, 13.5, 13.1 | 13.2, 11.4, 12.4 |

Several medians are longer than 0.5.0's, though the ranges overlap: `record put`, `record get` and `verify` by 1 to 3 ms, the checked list by 9 ms, the whole feed by 7% and `export` by a fifth.
The SDK's first run was slow in both builds. We did not look for the causes.

## Beside the first version

**The host was starved throughout this series.** On average, 6 to 17 of the 32 threads were waiting for it. Both builds fell seconds behind, and both left writes unknown.
So these runs do not compare the builds. They show that the peak needs processors that such a host does not give.

| load | build | host wait, s | saved a second | p50 | p99 | p99.9 | worst | unknown | CPU | generator's CPU | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `alone`, 20 s | first | 358.7 | 24,777 | 30.07 | 259.19 | 312.06 | 363.84 | 0 | 700.6 | 96.3 | 1,105 |
| | new | 644.3 | 24,940 | 212.99 | 1,736.70 | 1,984.51 | 2,079.03 | 0 | 460.4 | 64.9 | 508 |
| | first | 1,567.5 | 9,646 | 10,027.00 | 24,477.69 | 24,641.53 | 24,687.16 | 87,898 | 887.0 | 133.1 | 1,116 |
| | new | 999.7 | 20,353 | 1,274.87 | 9,641.98 | 10,166.27 | 10,744.85 | 51,713 | 511.2 | 75.4 | 501 |
| | first | 638.4 | 22,044 | 2,111.48 | 6,742.01 | 6,909.95 | 7,019.18 | 0 | 595.4 | 80.5 | 1,157 |
| | new | 261.1 | 24,991 | 30.57 | 92.28 | 115.51 | 134.22 | 0 | 488.0 | 73.8 | 506 |
| `KILL`, 6 s | first | 358.7 | 22,497 | 609.27 | 1,511.42 | 1,645.56 | 1,774.71 | 0 | 569.5 | 72.1 | 798 |
| | new | 644.3 | 24,575 | 172.15 | 581.63 | 680.95 | 744.52 | 0 | 427.8 | 68.4 | 425 |
| | first | 1,567.5 | 15,937 | 3,538.94 | 7,331.83 | 7,430.14 | 7,513.31 | 0 | 629.0 | 89.5 | 905 |
| | new | 999.7 | 16,072 | 2,047.99 | 8,617.98 | 8,863.74 | 8,943.98 | 0 | 539.8 | 100.0 | 436 |
| | first | 638.4 | 19,520 | 1,553.40 | 3,692.54 | 3,741.69 | 3,758.23 | 0 | 592.8 | 82.1 | 794 |
| | new | 261.1 | 24,976 | 6.70 | 31.23 | 38.36 | 43.27 | 0 | 390.9 | 85.7 | 419 |
| `STOP`, 6 s | first | 358.7 | 18,101 | 2,036.73 | 3,966.97 | 4,184.06 | 4,361.36 | 0 | 594.9 | 110.5 | 833 |
| | new | 644.3 | 22,062 | 391.42 | 3,135.48 | 3,368.95 | 3,459.04 | 0 | 441.4 | 74.4 | 433 |
| | first | 1,567.5 | 9,922 | 7,700.47 | 10,092.54 | 10,469.37 | 10,554.66 | 9,230 | 763.4 | 134.2 | 859 |
| | new | 999.7 | 15,628 | 2,177.02 | 7,204.86 | 7,389.18 | 7,459.26 | 0 | 546.8 | 93.5 | 438 |
| | first | 638.4 | 21,120 | 1,136.63 | 2,455.55 | 2,562.04 | 2,603.27 | 0 | 582.4 | 79.7 | 812 |
| | new | 261.1 | 24,969 | 6.72 | 369.40 | 416.25 | 424.88 | 0 | 342.8 | 84.1 | 413 |

### Once more

We repeated the series once, on another machine. Its host was still short of processors in the first version's first turn, and in all three of the new build's.

| load | build | host wait, s | saved a second | p50 | p99 | p99.9 | worst | unknown | CPU | generator's CPU | MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `alone`, 20 s | first | 492.3 | 18,107 | 6,270.97 | 10,067.96 | 10,256.38 | 10,364.77 | 1,874 | 759.3 | 95.8 | 1,144 |
| | new | 161.8 | 24,991 | 24.60 | 76.41 | 109.18 | 180.66 | 0 | 481.6 | 78.3 | 507 |
| | first | 4.5 | 24,990 | 9.66 | 24.84 | 39.16 | 53.09 | 0 | 639.6 | 116.5 | 1,112 |
| | new | 74.3 | 24,992 | 7.82 | 18.55 | 27.90 | 42.11 | 0 | 452.0 | 87.5 | 492 |
| | first | 10.2 | 24,989 | 10.40 | 28.41 | 49.31 | 63.26 | 0 | 642.7 | 115.8 | 1,040 |
| | new | 61.1 | 24,990 | 7.18 | 14.44 | 23.50 | 37.85 | 0 | 443.8 | 88.2 | 481 |
| `KILL`, 6 s | first | 492.3 | 24,952 | 174.84 | 1,451.00 | 1,569.79 | 1,588.15 | 0 | 584.1 | 91.1 | 679 |
| | new | 161.8 | 24,975 | 6.55 | 14.79 | 28.39 | 38.57 | 0 | 386.7 | 91.7 | 419 |
| | first | 4.5 | 24,971 | 10.27 | 52.35 | 85.11 | 101.62 | 0 | 580.0 | 114.4 | 662 |
| | new | 74.3 | 24,972 | 8.05 | 21.50 | 42.78 | 55.79 | 0 | 393.7 | 87.1 | 404 |
| | first | 10.2 | 24,971 | 10.40 | 82.36 | 129.66 | 152.57 | 0 | 578.1 | 117.3 | 671 |
| | new | 61.1 | 24,976 | 9.81 | 26.99 | 38.81 | 49.01 | 0 | 407.1 | 86.8 | 417 |
| `STOP`, 6 s | first | 492.3 | 24,974 | 10.46 | 646.65 | 680.44 | 752.70 | 0 | 552.3 | 110.7 | 717 |
| | new | 161.8 | 24,975 | 6.97 | 377.59 | 423.93 | 461.88 | 0 | 347.2 | 83.8 | 415 |
| | first | 4.5 | 24,976 | 11.18 | 592.89 | 614.39 | 678.80 | 0 | 550.9 | 112.3 | 693 |
| | new | 74.3 | 24,968 | 7.01 | 379.64 | 414.20 | 441.34 | 0 | 345.1 | 85.0 | 413 |
| | first | 10.2 | 24,975 | 11.52 | 608.76 | 666.62 | 692.59 | 0 | 561.3 | 113.7 | 710 |
| | new | 61.1 | 24,973 | 7.21 | 382.71 | 452.86 | 468.43 | 0 | 354.6 | 86.1 | 414 |

The new build has the shorter p99 and worst wait in every pair. By the medians, its p99 with no fault is 18.6 against 28.4, and its CPU 452 against 643. Its worst wait is 49 against 153 after `KILL`, and 462 against 693 after `STOP`.
The manual's figures for these loads come from the series beside 0.5.0, which ran first and had the quietest host.
