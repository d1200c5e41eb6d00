# The last soak of 0.6.0, and its rates on separate machines

**The soak failed: after one of seven power cuts, writes waited up to 2.45 s.** The bound of 2 s held through the other six, 41 other faults and both changes of nodes.
**Sealed calls at the peak broke the bound with no fault, in every run.** No least goal for a top rate held in all its runs. No answer was wrong anywhere, and the ledger passed its audit.
A model that had not written the code ran all this at dab14bad. Every run is on this page.

## The question

Does the final code bear [the soak that failed before](soak-of-0.6.0.md), now that [a start preloads its rows](../decisions/drain-on-a-large-ledger.md), and which rates does it hold for a minute? One machine has too few cores to say.
The smallest cluster has 17 machines: twelve voters, two nodes to vote in, and three generators. Each had 8 virtual cores of AMD EPYC (Zen 5), which also tunnelled its packets. None was chosen or replaced.

## The soak

The regions, the load and the kinds of faults were those of the earlier soak, for 1,800 s, with a fault every 32 s from second 69 to 1,714. Three things did not go as planned:

- **The volumes filled.** Our script failed to move the first twelve voters' archives off their volumes of 8 GiB. So the power cuts hit those archives too. At second 1,644 n3 stopped with "no space left on device", and the next two faults left a bare majority. After the last cut n3 stopped again, and n8 followed 4 s after the start. The state took up to 4.6 GB, of which about 2 were the live store. Where we looked, two snapshots were pinned beside it.
- **Two kills of the leader also hit its successor,** since the command reached the machines up to a second apart.
- **Both retired nodes were switched off** after two minutes, although `status` still said to keep them running.

### The answers

The generators' model checked 44,953,145 saved writes and 45,055 refusals. None was wrong or unknown. The ten running voters had all committed the same 46,287,298 entries.
We then made room and started all again for some seconds. n8 caught up, and n3 was still 3.6 million entries behind when we stopped it after 12 s.

`tidewater audit` replayed the packs of the two joiners, in 72 and 85 s. Both were valid, had the same root, and held an anchor from after the last fault. They lack the last 775 entries.
They hold 45,877,390 writes: the saved ones, 900,000 first bills, and 24,245 more, which fits the second of warm-up. The first voters' packs were not audited, and receipts were not looked up one by one.

### The power cuts

Each outage took 10.1 to 10.3 s. Waits count from when the seventh node had opened its stores, which was 0.3 to 0.5 s after the processes started. From their start, five of the seven drains would be over 2 s.
The last waiting write includes the part second before the opening. A new write is one from a later second. Stolen cores are those that the hosts took during the drain.

| second | entries, millions | last waiting write in A, B and C, s | worst new write, s | a leader after, s | cores stolen from the leader; most from another voter; most from a generator |
|---|---|---|---|---|---|
| 197 | 6 | 1.57, 1.61, 1.50 | 0.76 | 0.67 | 0.0; 3.5; 0.3 |
| 517 | 14 | 1.66, 1.62, 1.61 | 0.67 | 0.72 | 1.1; 0.8; 1.5 |
| 596 | 16 | 1.33, 1.38, 1.46 | 0.90 | 0.61 | 0.1; 2.4; 1.1 |
| 1,012 | 26 | 1.68, 1.61, 1.80 | 0.95 | 0.63 | 1.2; 2.0; 0.8 |
| 1,202 | 31 | 1.75, 1.71, 1.74 | 0.82 | 0.84 | 0.5; 0.9; 0.8 |
| 1,490 | 38 | 1.94, 1.86, 1.91 | 1.01 | 0.96 | 0.6; 1.6; 0.5 |
| 1,714 | 44 | **2.45, 2.40, 2.43** | 1.06 | 0.82 | 1.0; 2.2; 2.8 |

**All late writes were in that last backlog.** They were due in its last 5 s in A, and its last 9 s in B and C. The generators report only each second's worst wait, so we know only that they were at most about 190,000.
The echo took at most 189 ms in any drain, and lost nothing. The last drain lacked n3, and had starved machines. But the drains also grew with the ledger, so we cannot blame the full volumes.

### The other faults

Each figure is the worst wait of one fault in any region, in the order of the run.

| fault | worst waits, s |
|---|---|
| The leader is killed, and starts again after 6 s. | 0.74 (two leaders), 0.44, 0.41, 0.43 |
| Two leaders are killed 2 s apart. | 0.91 (three), 0.71, 0.70 |
| The leader is stopped for 6 s. | 0.80, 0.84, 0.79, 0.81, 0.81 |
| The voters of A, B or C are killed for 8 s. | 1.15, 1.22, 0.95; 0.64, 0.62, 0.58; 1.35, 1.07, 0.93 |
| The voters of A, B or C are cut off for 8 s. | 1.16, 1.43, 1.15; 0.86, 0.86, 0.85; 0.99, 0.94, 1.09 |
| The route between A and B is cut for 8 s. | 1.21, 1.07, 1.24 |
| C, A or B is cut off with its clients for 8 s, counted from the first echo that got through. | at most 1.35, 1.19, 1.10 |
| 1% of packets between A and B are lost for 20 s. | 0.34, 0.26, 0.31 |
| n13 replaces n1, and n14 replaces n2. | 0.34, 0.52 |
| The retired node is switched off. | 0.21, 0.32 |
| None, in the first minute | 0.74 |

In the median second, the p50 and p99 were 97 and 110 ms in A, 98 and 115 in B, and 176 and 191 in C.

| node | n1 | n2 | n3 | n4 | n5 | n6 | n7 | n8 | n9 | n10 | n11 | n12 | n13 | n14 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| most resident memory, MiB | 1,107 | 1,176 | 1,343 | 1,492 | 1,363 | 1,507 | 1,492 | 1,481 | 1,503 | 1,508 | 1,525 | 1,474 | 1,527 | 1,520 |
| cores stolen, on average | 0.2 | 1.1 | 0.4 | 0.1 | 1.1 | 0.4 | 0.5 | 0.4 | 0.5 | 0.5 | 0.3 | 0.8 | 0.4 | 0.4 |

## The rates

Each run had a fresh ledger, and took 60 s with the default timeout of 10 s. Three generators each offered a third of the rate. Their starts were up to 2 s apart, or 6 s with clear calls, and more with sealed ones. The audits ran on the spare machines during the first clear run.

### Calls by number, at 25,000 a second between regions

These used `--calls KIND --shared`. The sealed ledger was founded sealed.

| calls | p99 in A, B and C, ms | worst wait, s | cores of the voters; of a generator | cores stolen from each generator | a voter's MiB; a generator's most |
|---|---|---|---|---|---|
| clear | 123, 129, 211 | 0.27 | 11.4; 1.1–1.5 | 0.6, 0.2, 0.4 | 536–576; 647 |
| clear | 112, 274, 186 | 0.52 | 11.2; 1.0–1.5 | 0.9, 1.1, 1.5 | 541–576; 619 |
| clear | 115, 138, 201 | 0.31 | 11.7; 1.1–1.6 | 0.2, 1.7, 0.9 | 539–573; 640 |
| sealed | 382, 155, 1,616 | **3.6** | 14.8; 3.4–4.4 | 0.2, 0.1, 0.3 | 596–622; 4,071 |
| sealed | 292, 219, 31,162 | **39** | 14.1; 3.2–4.6 | 0.4, 1.3, 1.7 | 614–646; 6,100 |
| sealed | 297, 1,707, 3,711 | **5.6** | 15.6; 3.7–4.6 | 0.1, 1.7, 0.4 | 606–631; 4,561 |
| sealed, with `GOMAXPROCS=8` at the generators | 182, 62,816, 383 | **88** | 12.1; 3.2–4.0 | 0.1, 4.2, 1.2 | 610–641; 6,486 |

The echo never took over 290 ms. One generator fell far behind while the others were served, so we infer that the wait is in the client. We took no profile.
A generator plays all twelve members, keeps to 6 threads, and checks the grants of all three generators. C's began 8 to 17 s after A's, and so with their backlog, and its worst waits in the first run were its first. [A starved generator recovers slowly.](../measurements/sealed-on-one-machine.md#what-we-tried)
But stolen time does not explain it all. In the first sealed run A's generator lost 0.2 cores, and waited 2.7 s in its last seconds. [The earlier runs](../decisions/the-lookout.md#the-final-code-at-the-peak) took only 16 s.

In the two worst runs our script stopped the voters before the late generator had read its sample back, so that check is missing. That may also have caused the 181 unknown calls of the last row. All other measured calls were saved.

### Top rates

A rate holds if every p99 is under 100 ms, or between regions within 150 ms of the round trip. Unsaved writes timed out or were "not now", and are not in the p99.

| writes a second | p99 of each generator, ms | unsaved | cores stolen from the leader; most from another voter | a voter's MiB |
|---|---|---|---|---|
| 250,000 `--shared`, in regions | 197, 298, 300 | 0 | 0.2; 2.9 | 1,264–1,509 |
| | 9,216, 6,349, 6,316 | 582,577 | 1.3; 3.7 | 1,033–1,514 |
| | 318, 381, 345 | 0 | 0.4; 2.0 | 1,301–1,427 |
| 200,000 signed alone, in one region | **94, 99, 94: held** | 0 | 0.0; 2.4 | 1,035–1,392 |
| | 9,822, 9,708, 9,486 | 3,144,033 | 2.6; 1.5 | 1,059–1,237 |
| | 690, 327, 310 | 0 | 0.2; 2.7 | 842–1,311 |
| 170,000 likewise | 203, 199, 256 | 0 | 0.2; 1.8 | 1,067–1,269 |
| 140,000 likewise | 97, 105, 96 | 0 | 0.4; 1.7 | 975–1,101 |
| 600,000 in batches of 64, in one region | 9,421, 9,339, 9,626 | 2,393,984 | 0.0; 1.6 | 852–1,975 |
| 450,000 likewise | **56, 55, 56: held** | 0 | 0.0; 1.2 | 1,136–1,669 |
| | 1,294, 849, 900 | 0 | 0.2; 4.1 | 778–1,875 |

The hosts decide much: both rates held only when they took nothing from the leader. A starved leader kept the lead, as in the drains. But 600,000 failed under a leader that lost nothing and had two cores idle, while three followers fell millions of entries behind.
Time ran out before we found a rate that holds three times.
