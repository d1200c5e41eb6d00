# 5,000 connections without 5,000 goroutines

## The problem

Over 5,000 connections the p50 was as over 64, but the p99 was 42 ms against 9. [latency.md](latency.md) had guessed at the collector,
and halving the goroutines had not helped.

The leader's collector trace settled it. Each mark phase took 27 to 112 ms, with 60 to 119 ms of assists, and there were 13 MB of stacks
to scan. A goroutine that allocates during a mark must first scan at least 64 KB, however little it asked for. Thousands of readers each
allocate one frame, so for the length of the phase every thread was assisting and none was serving. Every open Watch was a goroutine too.

## Options

| | |
|---|---|
| Collect less often | Not tried again. Fresh memory had cost more than collecting did, and each pause would be as long. |
| Readers that do not allocate | Not built. The stacks would remain, and a request must be kept somewhere. |
| An event-loop library, such as gnet or netpoll | Not built. They own the socket, and `crypto/tls` would still need the adapter below, which is most of the code. |
| **Our own epoll readers under `crypto/tls`** (c0d4bca) | Assists fell below 1 ms. |

`crypto/tls` can go on after a read that timed out, so a socket that reports "no input" as a timeout lets one goroutine serve any number
of connections. It cannot go on after a write that timed out, and it answers some input by itself. So the socket never refuses a write:
what the kernel will not take waits in memory, and only then does a goroutine wait for that client. Other systems than Linux keep a
goroutine for each connection's reads.

## Numbers

Seven voters at 25,000 writes/s, on 20 cores of a Zen 5 beside other work. Two runs each, in ms:

| | p99 before | after | worst before | after |
|---|---|---|---|---|
| 5,000 connections | 13.4, 62 | 7.3, 6.9 | 46, 160 | 13, 11 |
| 64 connections | 6.5, 7.1 | 5.7, 6.4 | | |

Two further runs of the old code gave 18.1 and 8.2, so it was erratic more than always slow. The nodes' CPU fell from about 315 to 290 s for a million
writes. docs/performance.md has the figures of record.

## A reader for each party

Connections were dealt to the readers in turn. A turn is up to 64 KiB, which holds 10,000 six-byte calls, and a connection waited for a turn of
every other on its reader. Anyone could open 256 under an unknown key. Three voters with two threads each, at 2,000 writes/s, while
a program pipelined such calls to the leader and read the answers. One run each; the honest writes' waits, in ms:

| flood | p50 before | after | p99 before | after |
|---|---|---|---|---|
| none | 1.3 | 1.1 | 2.1 | 1.8 |
| 16 connections under an unknown key | 57 | 4.2 | 154 | 16 |
| 250 of those | 2,249 | 4.9 | 5,456 | 21 |
| 250 under an auditor's key | 135 | 3.3 | 310 | 8.9 |

Shorter turns would only have divided the wait, which still grows with the number of connections. Fair shares by connection would have starved
a gateway, whose one connection carries a whole member. Now each member or auditor has a reader, and strangers share one. A flood still takes up to
a thread for reading, and more for its answers, which is probably the wait that is left. It delays its own party as before, and so a flood by strangers delays
a client whose key the node did not yet know when it connected.

Honest load did not notice. In three runs each at 25,000 writes/s, the median p99 was 9.7 ms before and 7.2 after over 64 connections, and 9.4 and 8.5 over 5,000.

## What it cost

A call can no longer be run on its connection's goroutine, since that serves others too. So a lone write always changes goroutine once more on its way in.

The readers have since been replaced by [a pool that reads on a beat](beat.md). One goroutine at a time still serves a party.
