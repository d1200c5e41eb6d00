# The client protocol

## Problem

Each write costs one call and one reply with a Merkle path, 25,000 times a second, and the clients share the cores with seven
nodes when we measure. gRPC or HTTP/2 would give other languages a client for free. What would they cost?

## Options

One program (`compare/wire`, commit 38f49f9, removed since) carried a 140-byte call and a 700-byte reply four ways, all over
TLS 1.3 on 12 connections, open loop, with a server in the same process that only answered. gRPC was given a raw codec, so
it paid nothing for protobuf. Two runs, on a 32-core machine with a load average of about 65 from other work, so only the
order means much.

| | p50 at 25,000/s | p99 | CPU a call, both ends | at 100,000/s |
|---|---|---|---|---|
| our frames | 0.22–0.24 ms | 2.4–3.5 ms | 93–110 µs | held; p50 0.33–0.35, p99 3.1–4.7 ms; 44–54 µs |
| one gRPC stream a connection | 0.45 ms | 4.4–5.5 ms | 158–167 µs | held; p50 1.0, p99 14–19 ms; 43–46 µs |
| gRPC, a call each | 0.50–0.76 ms | 9.5–15 ms | 153–223 µs | fell behind |
| HTTP/2 in net/http | 0.47–0.92 ms | 5.3–416 ms | 169–296 µs | fell behind |

## Choice

Our frames. The gRPC stream is the only near rival, and its CPU is no worse once the load is high enough to fill its writes. But it
needs our own call numbers inside it anyway, so it would be our protocol with a large dependency under it. Other languages use the gateway.

Two things keep a reply small. The certificate travels once a connection, not once a reply. And the reply holds only the entry's
header: the client must hash its own copy of the body in any case, or a node could prove some other write. A single write costs
730–980 bytes on the wire, both ways, most of it the path; at 64 to a signature it costs 91.

## Wrong guess

We expected encoding and allocation to matter, and wrote the hot frames by hand. In a profile of the whole client at 25,000 writes/s,
the scheduler took 24%, system calls 20%, signing 19% and verifying 10%; parsing did not show. What costs is waking threads.
