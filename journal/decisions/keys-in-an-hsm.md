# Keys in an HSM

A member's keys were files, and no bank goes live on those. An HSM is reached through PKCS #11, which is a C library of its vendor. But the main binary must stay static and
free of cgo, since members compare their builds of it. An HSM is also slow, about 2,000 signatures a second, and it can be pulled, locked or hung.

## How to load a C library

| option | what was found | |
|---|---|---|
| cgo in the main binary, behind a build tag | There would be two binaries, and a bank's would not be the one that is tested and compared. Each program on the SDK would need cgo too. | no |
| `purego`, which calls C with no cgo | Its source imports `libdl.so.2` by `cgo_import_dynamic`, so every node would become a dynamic binary that needs glibc. We would also lay out PKCS #11's structures by hand. | no |
| `crypto11` | Version 1.6.2 does not mention Ed25519 anywhere. | no |
| A second program on `miekg/pkcs11` | It lacks the three constants for Ed25519, which we add. It costs a trip through a pipe for each request. | **chosen** |

Only the last was built. Its real gain was not the one that we set out for. A module that crashes takes down no gateway, and one that hangs in C can be killed. Recovery also became one rule:
after any failure, start a new process. There is no code for stale handles, expired sessions or a token that is back in another slot.

The calls go by `net/rpc` over two inherited pipes, so there is no socket to guard and no framing of our own. The PIN goes the same way.

## Where the profile says so

`writer-N.key` may hold a URI and a public key, in place of a private key. A setting in `profile.json` was the other choice, but a rotation is safe against crashes because of how it handles
its key files, and all of that now holds for an HSM unchanged. The public key is in the file so that loading a profile needs no HSM, and so that each signature is checked against it.

A new key goes where the old one is. With a file as the default, a routine `key rotate` would have taken a bank out of its HSM without a word.

## Sharing signatures

The outbox already joins the writes that wait. So nothing counts signatures or knows the device's rate: only a few requests may wait for the key, and the rest gather meanwhile. No caller signs for itself,
as it does with a key in memory, or a hung device would hold it past its deadline.

This is the p99 that signing adds at 25,000 writes a second, in ms, against fake nodes in simulated time, over 5,000 writes.

| requests that may wait for the key | 0.5 ms a signature, one at a time | 5 ms, one at a time | 5 ms, ten at once | 10 ms, twenty at once |
|---|---|---|---|---|
| 1 | 1.0 | 10.0 | 10.0 | falls behind |
| **2** | 1.5 | 14.9 | 9.3 | 19.8 |
| 4 | 2.4 | 25.0 | 8.9 | 18.6 |
| 8, as for a key in memory | 4.2 | 45.0 | 7.6 | 17.3 |

One is best for a serial device, but cannot keep up with a distant one. More than two gain little anywhere.

## When it fails

A write that cannot be signed ends at once as "not now". The other choice was to send it again until its timeout, as for a node that is down. But a token comes back when a person acts,
and a caller with two gateways is better served by a quick 503. A pause for one key would also have held up the other key's writes, which share its lane.

A client dials 12 nodes at once, and a service manager restarts a gateway every 2 s. Either would lock a token with one mistyped PIN. So a process logs in once for all its calls, never repeats a wrong PIN,
and leaves the token's last try to a person. SoftHSM never locks a user's PIN, as `Token::loginUser` shows, so the tests give that code the flags directly. It does check a key's file
for each signature, so moving its folder is a fair stand-in for pulling a token. No real device was tried.

`recover sign` used to erase the old nodes' keys and then sign. It now signs first, and gives the signature out last.

## Measured

`scripts/bench-hsm DURATION KEY...` runs 12 voters, a gateway and SoftHSM as real processes on one 32-core machine. A relay lets one signature through at a time, and holds each for at least 0.5 or 5 ms.
Each write is one HTTP request, at 25,000 a second. No write was unknown or wrong. The machine's host was short of processor time in all three runs, and most of all in the first, so the waits are upper bounds.

| run | key | saved a second | p50, ms | p99, ms | signatures a second |
|---|---|---|---|---|---|
| 1, of 6 s | file | 24,958 | 8.9 | 21.3 | |
| | HSM, at most 2,000 a second | 24,967 | 17.8 | 51.8 | 570 |
| | HSM, at most 200 | 24,916 | 21.5 | 94.0 | 196 |
| 2, of 6 s | file | 24,965 | 6.5 | 12.9 | |
| | HSM, at most 2,000 | 24,972 | 8.1 | 14.8 | 1,040 |
| | HSM, at most 200 | 24,919 | 19.0 | 26.8 | 199 |
| 3, of 60 s | HSM, at most 2,000 | 24,997 | 8.5 | 17.4 | 980 |

One more run, of 22 s on 16 cores with SoftHSM at its own speed, had five faults in turn. It killed the child program, killed the leader, pulled the token for 1 s, killed the next leader meanwhile, and paused the child.
The gateway saved 464,450 writes, turned 85,550 away, and gave no wrong answer. It was back at its full rate after the last fault with no restart. The longest wait was the 3 s that a hung module is given.

A member with key files pays a few branches for each request. In three alternate runs of `bench` on that machine, the client took 88.0, 99.3 and 99.6 µs of processor time for a write before the change,
and 99.2, 92.8 and 98.8 µs after it. The p99 was 110, 18 and 20 ms before, and 21, 34 and 16 ms after, which shows only the host's noise.

## Details that the manual leaves out

- An HSM may give only 2,000 signatures a second, so writes share them. A client lets two requests wait for the HSM, and the writes that come meanwhile go into the next request, up to `MaxBatch`. A write so waits for about three signatures at most.
- A gateway logs one error, with the key's number and the cause, when a write or `/readyz` first finds that a key cannot sign. It logs another line when that key signs again.
- White space around a PIN in a file, other than the line's end, is refused before it costs a try. A URI that holds a PIN is refused too.
- The HSM signs each TLS handshake with a node, one at a time. One read-only session is enough to sign.
- With a wrong PIN a gateway waits to start, so that no supervisor restarts it and uses up the tries. A login may take 10 s.
- If a session expires or the module crashes, `tidewater-pkcs11` is started again, and usually nothing shows.
