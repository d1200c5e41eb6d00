# A join at the speed of the link

A node that joins under load should take its snapshot at 90 MB/s on a link of 1 Gbit/s, and at 200 MB/s or more on 8 cores with no limit. Its history should come as fast. The others' p99 may rise by half meanwhile.
At one site the snapshot now meets those figures. The history meets the first and mostly misses the second, and between regions we have not shown either.

## Where the time went

**The snapshot** waited for the sources' pacer: 12 MiB/s each in 0.5.0, and 48 since [the last change](growth.md#a-snapshot-at-the-peak). A joiner has only two to four sources in its own region.

**The history** came at 11 MB/s from two busy sources, counted as the packs store it. A source took its packs apart and sent the plain entries, which are up to twice the bytes, at 12 MiB/s.
The joiner made a synced pack of each reply of 256 KiB, about a hundred for each segment, and one goroutine then merged those and removed them.

With those gone, the joiner's processors are the limit. These are profiles of a joiner on two shared threads.

| share of the joiner's time | snapshot | history |
|---|---|---|
| reading the link, TLS included | 14% | 4% |
| decoding | | 22% |
| hashing: the rows' lanes, or the tree | 42% | 30% |
| building: tables, filters and index notes, or the pack | 40% | 28% |
| checking the waypoints' signatures | | 4% |
| MB/s for each such thread | 65 | 40 |

The sources together spent about a third of the joiner's time on rows, and a twelfth on history. So the roofline of 8 threads is about 520 MB/s of snapshot. For history it is 320, or 240 on the six that a busy node gives it.

## What changed

- A source sends the records of its packs as they are, in replies of 512 KiB that follow one another with no further request. A source that runs 0.5.0 refuses that request, and is asked in the old way.
- The joiner proves each reply, and adds it to one pack for the segment, so nothing is merged. What was proved before a lie or a death is kept.
- A source may spend a 16th of its processors on reading, and send up to 192 MiB/s while its connection's round trip shows under 1 ms of queue. Otherwise the bound stays at 48, which spares half of a link of 1 Gbit/s.
- The joiner catches up before it begins a long history, and leaves a quarter of its threads to commits.

We did not time the changes to the history apart. The snapshot's code is as it was, so its gain is the pacer's alone.

## Measured

Twelve voters and 25,000 single writes a second, with shared signatures, ran on 24 threads of a 32-thread machine, with their data in memory. One voter was wiped, and came back on the other 8 threads and a real disk.
It had a network namespace of its own behind a veth pair, and `tc tbf rate 1gbit burst 128kb latency 10ms` made the narrow link. The ledger had 20 million entries. The releases alternated, and the first run of each had a busy host.

```sh
taskset -c 0-23 go test ./internal/node/join -run '^$' -bench Join -benchtime 1x -entries 20000000 -load 5s \
  -hosts 10.9.0.1,10.9.0.2 -joiner "nsenter -n -t $PID taskset -c 24-31" -joiner-data /var/tmp
```

A snapshot's size is what its source announces, which counts rows that newer ones hide. So the link's own rate is beside it. The time runs until the store is built.

| | 0.5.0, no limit | now, no limit | now, 1 Gbit/s |
|---|---|---|---|
| snapshot of 580 to 680 MB, MB/s | 113, 102, 99 | 352, 358, 425 | 128, 117, 122 |
| the same on the link | 86, 94, 87 | 262, 335, 380 | 110, 108, 113 |
| history of 0.95 to 1.1 GB, MB/s | 39, 72, 60 | 134, 180, 210 | 113, 113, 114 |
| the joiner votes after, s | 8.0, 6.9, 7.8 | 2.7, 2.3, 2.0 | 5.7, 6.0, 6.1 |
| and is whole after | 31.6, 20.3, 25.1 | 9.3, 7.5, 7.0 | 13.9, 14.7, 15.4 |
| p99 of the median second before, ms | 25.0, 13.7, 11.2 | 23.8, 14.8, 11.4 | 17.7, 14.8, 11.1 |
| during the snapshot | 63.7, 13.4, 11.6 | 32.6, 14.0, 12.6 | 16.3, 14.7, 11.3 |
| during the history | 28.3, 13.6, 9.7 | **37.1**, 15.6, 13.8 | 18.7, 13.4, 11.9 |
| longest wait, ms | 359, 38, 99 | 62, 27, 25 | 96, **255**, **536** |
| the joiner's most memory, MiB | 535 to 576 | 529 to 644 | 540 to 556 |

The p99 rose by at most 1.21 times on the quiet host, and by 1.56 on the busy one. A snapshot with no limit lasts under 2 s, so its p99 rests on two or three seconds. The catching up after it was as short, so the wait for that is not measured here.
Since then the joiner syncs a finished pack outside its share of threads, which we did not time alone.

**In three regions** (`-regions`, 12 million entries) the host was busy in five runs of six. The snapshot went from 32, 31 and 32 MB/s to 125, 123 and 104, which was 84 to 95 on the link.
That is what two near sources give at 48 MiB/s. We infer that they saw a queue in the program that carries the packets. The p99 was 103, 102 and 130 ms before, and 105, 100 and 108 during the snapshot.
That build had the design below, so its 22 to 49 MB/s of history say little about this one.

## What lost

**History that gives way within a site.** A joiner that votes also serves clients, while its history fills its link. We think that their lost packets are the waits of 255 and 536 ms.
So we let the controller for long links run within a site too, with an allowed queue of 3 ms and a floor of 2 MiB/s. It is committed and reverted.
At 1 Gbit/s the longest wait fell to 77 ms, but the history fell to 61 and 55 MB/s, and with no limit to 103. Three more runs were cut off by time limits. The host was busy, so late threads may have passed for queues, and a quiet host might judge otherwise.

**Storing the source's records as they come** was not built. It would save a fifth of the joiner's work. But a liar could then pad each record to 4 MB, or plant wrong roots of its quarters, which only a later receipt would meet.

## What stands in the way

- The target of 500 MB/s is the roofline of 8 threads, and no part of the work is over half of it.
- A far source still starts at 256 KiB/s and gives way to any queue. We did not time a joiner with no near source.
- The joiner's known issues stay open. `no-way-for-a-standing-queue` and `full-link` concern the links that carry entries, and the ledger of `backlog-beside-wiped-nodes` is too small for a snapshot. None was run again.
