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

## What it cost

A call can no longer be run on its connection's goroutine, since that serves others too. So a lone write always changes goroutine once more on its way in.
