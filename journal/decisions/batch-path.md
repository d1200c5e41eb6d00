# The batch path through the state

This replaces the slots of [the overlay](state-overlay.md). Entries, rows and digests are unchanged.

## The problem

A draining write cost a leader 28 µs, 20 allocations and 5 KB of garbage. In the state each row in use had a slot, each change an
object, and each request four allocations. The collector scanned them all, the trailer took a lock to evict each row, and memory
followed the backlog. A prototype with flat memory took a third of the time, but it had no readers, no eviction and no rollback.

## What we chose

**One log of versions** (`versions.go`), in chunks of 256 KiB that are used again. A version holds its key, its value *and the value
that it replaces*. That copies 100 more bytes, and makes any stretch of the log enough by itself to hash, to store or to look past.

**Buckets that chain through the log**, as in FASTER. The prototype's open addressing never deletes, and with eviction it would fill with
tombstones. Here a search ends at a place that the store has passed, so eviction is moving one number. A version passes over its
bucket's head if that is of the same row, so a hot row makes nobody's search longer.

**Rows are fetched by value,** into the batch's own bytes, with the place that the store had reached. The overlay's journal feared that a value needs a
check against every change since. That check is the one search that apply makes anyway. The log keeps 32 MiB that the store already has, so that
it reaches back far enough. A batch that waits longer is read again as a whole.

**A write's changes stay out of the log until the rules accept it.** With undo in the log, each denied write would overwrite bytes that
a view may be passing through. Now only a rollback does, and it alone takes a lock against readers. A flood of denials takes no room.

**Batches are pooled.** A leader's goes back after its requests are judged. A follower's goes back by itself when its last unit is applied, so
consensus needs to know nothing. Governance gets copies, since a roster outlives them.

## What each change gained

`BenchmarkDrain` takes the registry's traffic through a state with its signatures and its store, and no network. Figures are for
a write, as median (range) of three alternating runs on 32 cores of a shared Zen 5. Both sides of this table store in Pebble.

| | allocations | bytes | CPU µs | on the ordered goroutine, µs |
|---|---|---|---|---|
| leader, single writes | 13.1 → 6.0 | 3,780 → 2,750 | 25.8 (25.8–26.4) → 25.3 (23.6–27.5) | 4.1 (4.0–4.4) → 4.2 (4.0–5.1) |
| follower, single writes | 10.3 → 6.0 | 3,340 → 2,530 | 28.0 (25.4–28.8) → 24.8 (24.1–27.7) | 5.0 (4.5–5.2) → 4.5 (4.3–5.0) |
| leader, 64 to a signature | 10.1 → 5.9 | 3,180 → 2,490 | 13.5 (12.7–15.8) → 12.4 (11.5–12.9) | 3.7 (3.3–4.2) → 3.5 (3.3–3.9) |
| follower, 64 to a signature | 9.9 → 5.9 | 2,940 → 2,550 | 13.7 (13.7–16.2) → 12.3 (11.6–13.5) | 3.5 (3.3–3.8) → 3.3 (3.3–3.4) |
| leader, 30 to a round | 12.5 → 5.3 | 3,730 → 2,660 | 20.6 (20.3–26.4) → 19.8 (18.2–23.2) | 3.8 (3.7–4.7) → 4.0 (3.7–4.7) |
| leader, a lone write | 31 → 17 | | 67 (62–68) → 73 (65–88) | 10.4 (10.0–11.4) → 13.9 (11.8–14.9) |

**We guessed that flat memory would halve the ordered goroutine's time. It changed it by less than the noise.** The slots were not the cost: the profile
was flat before, and is flat now. What was gained is about a tenth of the CPU, half of the allocations, and memory that is fixed and holds no pointers.
A lone write is about 3 µs slower, out of a wait of 1,600 or more. We did not find out why.

The log and pooled workspaces alone took a leader's single write from 12.7 allocations to 5.7, and a follower's from 3,330 bytes to 2,650. Pooling
the leader's batch then took its bytes from 3,400 to 2,750, with the parsing of requests now counted too. Reading a batch's buckets ahead in a short loop came with that
step, and was not timed apart.

With the new store, each of these was tried alone on a leader:

| | single writes: CPU µs | writes/s | 64 to a signature: CPU µs | writes/s | |
|---|---|---|---|---|---|
| as above | 22.1 (20.2–24.8) | 283k (259–314k) | 11.1 (9.6–11.6) | 335k (320–427k) | |
| shares of 16 writes, and helpers that stay while more wait (0a04367) | 24.1 (20.6–25.9) | 263k (252–320k) | 10.3 (10.0–12.5) | 377k (321–407k) | within the noise; removed |
| that, and LtHash in vector registers | 20.8 (20.3–21.9) | 314k (304–322k) | 11.1 (10.6–12.1) | 327k (313–347k) | a switch |
| that, and signature tables of 15 and 11 bits instead | 22.0 (19.5–23.1) | 295k (290–321k) | | | within the noise, for 23 MB and 1 MB a key; not kept |

## LtHash in vector registers

Four of the five allocations that are left, and 2,100 of the bytes, are the standard library's AES, which cannot take a new key
([the digest](state-digest.md)). Go 1.26 has vector instructions as plain functions under `GOEXPERIMENT=simd`. With them a row's key
stream never leaves the registers, with no assembly and no `unsafe`. A row takes 456 ns against 1,397 on a loaded machine. A write leaves 800 bytes and one
allocation, against 2,900 and five. In a profile of batches hashing fell from 3.3 to 1.6 s and collecting from 1.3 to under 0.6, of 19 s in all.
Yet the table above shows no gain beyond the noise. It stays off, since the package may change with any release of Go.

## What is left

A leader's single write, from a profile on a loaded machine, in µs:

| | | limit |
|---|---|---|
| the signature | 9.8 | 336 field multiplications of 20 word products each take 5.5, and misses in the tables 1.2. Only wider instructions would change it. |
| LtHash | 3 | 128 AES blocks and 2 or 3 of SHA-256 for each of 2.1 rows: under 0.7 |
| reading and storing rows, and collecting | the other 7 | |
| ordered: the rules and their rows | 1.6 | |
| ordered: the key, the entry and its leaf hash | 0.7 | |
| ordered: the tree | 0.3 | two blocks of SHA-256 |

At each root entry the ordered goroutine also hashes or waits for the last shares, which comes to 0.7 to 1.4 a write. So it bounds a leader at 260,000 to 430,000 writes/s here.

A leader's leaf hashes stay on it. An entry begins with its time, which is known only in order. Handing the hashes over afterwards would save at most 0.3 µs, and the tree
would have to trail the ledger. Appending to the ledger's window is under 1% of a node at 25,000/s, so we left that too.

## The verifier

`receipt` now checks with `crypto/ed25519`. That also takes keys that are not canonical or have small order, so the package refuses those by their bytes: a y from the prime
on, or one of five values. The node and the SDK pass `sig.VerifyAll` as an argument, so there is no global switch. A test gives both the same crafted signatures, for every small point
in the key and in `R`.
