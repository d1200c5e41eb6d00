# Compression between regions

## The problem

A backlog drains no faster than the link to the next region carries it. At the peak the leader's region sent 49 Mbit/s to each other region with 12 voters, and 32 when
writes shared signatures. [An earlier page](drain.md) says that compression has nothing to take, since a write is mostly its signature and hashes. That was a guess, and wrong: names, numbers and times repeat.

## Which codec

We recorded the frames that real nodes gave their links, with 12 voters in three regions at 25,000 writes/s, and compressed the first 12 MB of the busiest lane of each kind.
A cell is the share of bytes that is left, and the nanoseconds to compress a byte on a crowded Zen 5. A *stream* keeps its history from frame to frame.

| | entries, signed alone (8.5 KB a frame) | entries, shared (5.9 KB) | forwarded writes (650 bytes) | control (185 bytes) | memory for a lane |
|---|---|---|---|---|---|
| S2, each frame alone | 0.71; 1.3 | 0.63; 1.4 | 0.80; 0.9 | 0.95 | none |
| **Zstandard, fastest, each frame alone** | 0.68; 9.4 | 0.58; 6.7 | 0.77; 19 | 0.97 | none |
| Zstandard, fastest, a stream with 32 KiB of history | 0.66; 8.9 | 0.55; 11 | 0.69; 25 | 0.92 | 0.6 MB |
| the same with 256 KiB, at the default level | 0.66; 15 | 0.55; 17 | 0.68; 28 | 0.89 | 2 MB |
| Deflate, level 1, a stream | 0.67; 9.4 | 0.57; 11 | 0.74; 33 | 1.05 | 0.8 MB |

We expected a stream to win clearly. On entries it gains two points, for state on each of 22 lanes of a node. So each segment stands alone. S2 is five times as quick, but leaves a tenth more bytes
of shared writes, and only the leader compresses entries: about 0.7 µs a write for each far region, on the link's own goroutine. Decompressing takes 0.1 µs.
The control lane holds signatures, and is left as it is. So is anything under 1 KiB, which fits one packet either way.

The link compresses what is waiting when it is ready to send, and not each frame. So small frames are compressed together exactly when there is a backlog.

## What it gains by itself

Three voters in three regions were offered 40,000 writes/s for 8 s, up to 64 to a signature, through pipes of 25 Mbit/s. Each row is one run on a crowded machine.

| | median wait | p99 in the leader's region | in the farthest |
|---|---|---|---|
| before | 6.1 s | 14.0 s | 11.2 s |
| compressed | 99 ms | 174 ms | 6.1 s |
| and the leader counts a link's rate in bytes before compression | 142 ms | 265 ms | 3.8 s |

The last row is not kept. The pipe was full without it, and it would let one member's highly compressible records make the leader take more than the link carries of the next writes.
By arithmetic the leader can leave part of a narrow link unused where its majority is over about 100 ms away.

Tests and the link's probe filled their frames with one byte, which would have shrunk to nothing and made them easy. They now send random bytes.

**What we missed.** The product sent such filling too. The trial of a voter's line sent zeros as its ballast, so after this change every line passed, and leaders resigned on narrow links for nothing.
A review of the changed tests [found it](../bugs/links/compressed-ballast.md). We had searched the tests for compressible payloads, and not the source.
