# Twelve voters on one machine, beside 0.3.0

These runs are of builds on the way to 0.4.0. [The release's own](release-0.4.0.md) came later. No answer was wrong, and no write timed out unless its row says so.

## Method

Each set had a new virtual machine with 32 threads of AMD EPYC. The builds took three turns each, 0.3.0 first. A turn ran every load of its set, each on a fresh network of twelve voters.
A load is `tidewater bench` at 25,000 writes/s, each signed alone, unless its row says otherwise. "Lone" is `--rate 63`.

- Waits are in ms. CPU is that of all nodes, in µs a write, and cannot be compared where a leader fails. MiB is the largest node's memory at the end.
- "Host wait" is how long the machine's threads waited for their host in the whole turn, so we cannot tell which load suffered. Over about 7 s we call the host starved.
- A signal went to the leader 3 or 4 s after the benchmark started, once its metrics had shown that it led. A stopped leader was not resumed.
- "Serial" is the rise of the leader's `tidewater_ordered_seconds_total` over that of `tidewater_committed_entries`, in µs. It spans 45 s of a long run, or 3 s of a short one.

## Short runs on a starved host, at 7e1595fb

The runs took 6 s. The host was starved throughout, so the third set repeats these loads.

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB | notes |
|---|---|---|---|---|---|---|---|---|---|
| lone | 0.3.0 | 88 | 63 | 2.9 | 4.9 | 5 | 19,074 | 99 | |
| | new | 77 | 63 | 3.5 | 5.4 | 7 | 18,628 | 107 | |
| | 0.3.0 | 143 | 62 | 3.5 | 6.0 | 45 | 20,380 | 99 | |
| | new | 139 | 62 | 3.7 | 5.6 | 7 | 19,420 | 110 | |
| | 0.3.0 | 173 | 62 | 3.6 | 6.6 | 8 | 21,126 | 100 | |
| | new | 124 | 63 | 3.6 | 5.9 | 7 | 19,254 | 109 | |
| `SIGKILL` | 0.3.0 | 88 | 24,978 | 7.3 | 31.5 | 78 | 514 | 452 | |
| | new | 77 | 24,960 | 11.1 | 48.7 | 99 | 429 | 415 | |
| | 0.3.0 | 143 | 24,956 | 13.6 | 53.4 | 128 | 454 | 444 | |
| | new | 139 | 24,965 | 10.6 | 39.3 | 62 | 424 | 416 | n11 led before the kill, and not n1 as in all other runs |
| | 0.3.0 | 173 | 24,942 | 22.1 | 77.8 | 165 | 452 | 441 | |
| | new | 124 | 24,978 | 9.4 | 31.8 | 68 | 424 | 419 | |
| `SIGSTOP` | 0.3.0 | 88 | 24,966 | 11.0 | 412.2 | 535 | 452 | 443 | |
| | new | 77 | 24,981 | 8.2 | 386.6 | 527 | 421 | 414 | |
| | 0.3.0 | 143 | 24,944 | 14.4 | 463.9 | 613 | 434 | 449 | |
| | new | 139 | 24,948 | 9.1 | 391.7 | 511 | 421 | 417 | |
| | 0.3.0 | 173 | 24,972 | 16.5 | 460.3 | 578 | 445 | 444 | |
| | new | 124 | 24,969 | 10.8 | 347.1 | 418 | 422 | 417 | |
| 200,000/s in batches of 64, for 8 s | 0.3.0 | 88 | 104,115 | 2,328.6 | 9,568.3 | 9,902 | 210 | 569 | 118,016 timed out |
| | new | 77 | 199,377 | 75.2 | 529.4 | 621 | 111 | 550 | serial 4.24 |
| | 0.3.0 | 143 | 108,758 | 2,234.4 | 8,953.9 | 9,142 | 193 | 570 | 50,304 timed out |
| | new | 139 | 169,779 | 264.2 | 3,051.5 | 3,343 | 117 | 614 | serial 5.52 |
| | 0.3.0 | 173 | 112,243 | 2,230.3 | 9,494.5 | 9,762 | 190 | 567 | 132,608 timed out |
| | new | 124 | 176,450 | 248.7 | 1,676.3 | 1,939 | 117 | 592 | serial 4.98 |

## The peak for 60 s, at 1c580d77

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB | notes |
|---|---|---|---|---|---|---|---|---|---|
| `--shared` | 0.3.0 | 55 | 24,997 | 9.0 | 20.4 | 78 | 593 | 627 | |
| | new | 3 | 24,996 | 7.2 | 12.7 | 58 | 392 | 537 | |
| | 0.3.0 | 5 | 24,995 | 7.4 | 16.2 | 41 | 561 | 619 | |
| | new | 2 | 24,996 | 7.2 | 12.7 | 38 | 385 | 543 | |
| | 0.3.0 | 4 | 24,996 | 7.7 | 34.9 | 291 | 560 | 623 | |
| | new | 2 | 24,990 | 6.8 | 12.8 | 37 | 361 | 551 | |
| signed alone | 0.3.0 | 55 | 24,996 | 9.2 | 22.2 | 54 | 621 | 617 | |
| | new | 3 | 24,997 | 6.8 | 14.4 | 44 | 497 | 547 | |
| | 0.3.0 | 5 | 24,998 | 8.5 | 20.3 | 47 | 626 | 628 | |
| | new | 2 | 24,996 | 7.4 | 15.7 | 51 | 522 | 560 | |
| | 0.3.0 | 4 | 24,997 | 8.2 | 21.2 | 110 | 608 | 621 | |
| | new | 2 | 24,995 | 7.0 | 15.2 | 69 | 498 | 555 | |

## The top rate, and short runs, at 1c580d77

The batches were of 64 and ran for 60 s, with `--live 300000`. A build's next rate was 10% higher if the last had held, and 15% lower if not.

| load | build | host wait, s | saved a second | p50 | p99 | worst | CPU | MiB | notes |
|---|---|---|---|---|---|---|---|---|---|
| 125,000/s in batches | 0.3.0 | 63 | 112,886 | 221.3 | 9,429.0 | 10,109 | 233 | 936 | 312,960 timed out |
| 180,000 | new | 23 | 179,060 | 37.1 | 243.5 | 642 | 128 | 839 | serial 4.06 |
| 106,000 | 0.3.0 | 4 | 105,958 | 25.0 | 152.8 | 371 | 222 | 875 | |
| 153,000 | new | 3 | 152,972 | 13.9 | 38.8 | 98 | 135 | 768 | held; serial 3.59 |
| 90,000 | 0.3.0 | 1 | 89,988 | 11.3 | 73.3 | 187 | 229 | 714 | held |
| 168,000 | new | 17 | 167,771 | 16.3 | 506.1 | 1,012 | 127 | 932 | serial 3.34 |
| `--shared --connections 12`, 8 s | 0.3.0 | 63 | 24,980 | 6.5 | 16.8 | 40 | 493 | 420 | |
| | new | 23 | 24,984 | 5.7 | 9.0 | 22 | 305 | 398 | |
| | 0.3.0 | 4 | 24,976 | 6.1 | 12.8 | 29 | 491 | 419 | |
| | new | 3 | 24,980 | 5.6 | 8.8 | 24 | 293 | 395 | |
| | 0.3.0 | 1 | 24,982 | 5.4 | 11.3 | 22 | 467 | 422 | |
| | new | 17 | 24,984 | 5.5 | 8.9 | 23 | 284 | 397 | |
| lone, 4 s | 0.3.0 | 63 | 63 | 3.2 | 4.9 | 7 | 18,805 | 94 | |
| | new | 23 | 63 | 3.0 | 4.6 | 6 | 16,418 | 101 | |
| | 0.3.0 | 4 | 63 | 3.0 | 4.7 | 7 | 18,072 | 94 | |
| | new | 3 | 63 | 2.9 | 4.6 | 6 | 15,690 | 101 | |
| | 0.3.0 | 1 | 63 | 2.7 | 4.4 | 5 | 16,004 | 94 | |
| | new | 17 | 63 | 2.8 | 4.5 | 5 | 14,577 | 100 | |
| `SIGKILL`, 4 s | 0.3.0 | 63 | 24,968 | 9.1 | 41.7 | 88 | 471 | 399 | |
| | new | 23 | 24,970 | 5.2 | 11.4 | 34 | 394 | 301 | |
| | 0.3.0 | 4 | 24,977 | 6.4 | 48.5 | 88 | 463 | 437 | |
| | new | 3 | 24,973 | 5.4 | 11.6 | 29 | 375 | 313 | |
| | 0.3.0 | 1 | 24,968 | 5.8 | 48.1 | 92 | 420 | 398 | |
| | new | 17 | 24,970 | 5.6 | 16.2 | 41 | 404 | 335 | |
| `SIGSTOP`, 4 s | 0.3.0 | 63 | 24,965 | 9.0 | 401.2 | 428 | 452 | 427 | |
| | new | 23 | 24,958 | 5.6 | 363.8 | 428 | 389 | 323 | |
| | 0.3.0 | 4 | 24,973 | 6.5 | 421.4 | 537 | 444 | 404 | |
| | new | 3 | 24,975 | 6.0 | 362.5 | 391 | 402 | 345 | |
| | 0.3.0 | 1 | 24,976 | 6.2 | 411.9 | 539 | 418 | 435 | |
| | new | 17 | 24,966 | 7.3 | 376.6 | 435 | 425 | 344 | |
| `--shared`, 8 s | new | 23 | 24,984 | 5.6 | 8.9 | 23 | 296 | 397 | |
| | new | 3 | 24,981 | 5.8 | 9.0 | 25 | 302 | 401 | |
| | new | 17 | 24,986 | 6.1 | 11.8 | 38 | 339 | 397 | |
| 60,000/s signed alone, 6 s | new | 23 | 59,896 | 17.4 | 75.8 | 130 | 324 | 466 | serial 9.22 |
| | new | 3 | 59,940 | 12.9 | 65.1 | 108 | 327 | 455 | serial 9.10 |
| | new | 17 | 58,806 | 48.2 | 153.5 | 200 | 337 | 464 | serial 9.92 |

Each rate ran only once. At 168,000 the median was 16 ms and the worst wait 1 s, which suggests a stall and not a lack of processors. We do not know whether the host or a node caused it.

## An earlier build, 9fb2bc5

Each figure is the median and range of three runs, of 60 s unless marked. The waits at the peak are shorter than those of 1c580d77 above.
We put that down to the host, since 0.3.0 was faster there too, but did not run the two builds side by side.

| | 9fb2bc5 | 0.3.0 | ratio | target |
|---|---|---|---|---|
| shared: p50 | 5.6 (5.3–5.6) | 6.3 (6.0–21.8) | | |
| p99 | **9.6** (9.6–9.7) | 21.9 (13.6–47.9) | 0.71 of its best run | 0.5, **missed** |
| CPU of all nodes, µs a write | 353 (353–363) | 495 (464–506) | 0.71 | 0.5, **missed** |
| signed alone: p50 | 5.5 (5.3–29.8) | 6.5 (6.3–16.4) | | |
| p99 | **11.1** (10.8–81.4) | 15.2 (15.1–53.3) | 0.73 | 0.6, **missed** |
| CPU of all nodes, µs a write | 445 (435–474) | 532 (527–536) | 0.84 | 0.6, **missed** |
| memory of the largest node, MiB | 563 (561–565) | 621 (618–623) | | 2 GB, met |
| p50 of a lone write: `--rate 63 --duration 6s` | 2.9 (2.8–2.9) | 2.8 (2.8–3.8) | | |
| p99 of a lone write | 4.8 (4.4–4.9) | 5.5 (4.9–8.6) | | |

The host was starved during one run of each release, which gave the waits of over 45 ms at the p99. It was busy during every run of the next table, whose leader fails in a run of 8 s at 25,000 writes/s.

| | 9fb2bc5 | 0.3.0 |
|---|---|---|
| worst wait if the leader gets `SIGKILL` | 75 (57–88) | 105 (77–311) |
| the same with `SIGSTOP` | 790 (448–935) | 498 (478–528) |
| writes saved a second in an overload: `--rate 300000 --batch 64 --duration 10s` | 158,000 (138,000–190,000) | 109,000 (93,000–115,000) |

The last row is no rate that holds, since writes timed out in both releases.

## Beside 9fb2bc5

The p99 of 12.7 ms is longer than the 9.6 that 9fb2bc5 had on another host, so the two builds took turns on one, for 12 s at 25,000 writes/s. The host was starved in four of the six runs.
The two quiet ones show no regression, but one pair proves little.

| build, in the order of the runs | threads' wait for the host, s | shared: p99; CPU | signed alone: p99; CPU |
|---|---|---|---|
| 9fb2bc5 | 1 | 13.9; 416 | 14.9; 485 |
| 9c3a380a | 253 | 70; 326 | 1,124; 482 |
| 9fb2bc5 | 522 | 281; 334 | 1,611; 484 |
| 9c3a380a | 558 | 80; 359 | 4,211; 519 |
| 9fb2bc5 | 166 | 44; 384 | 20; 486 |
| 9c3a380a | 0 | 8.7; 319 | 11.4; 427 |
