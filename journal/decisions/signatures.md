# Checking signatures

The arithmetic is now CIRCL's, and busy keys get wider tables: see [the cost of a write](cost-of-a-write.md).

## The problem

Every node checks every write's signature. With seven nodes on one machine and crypto/ed25519 at about 39 µs, that is
270 µs of CPU a write before anything else is done, so 32 cores could not pass about 120,000 writes/s.

Nodes and auditors must also agree on every signature, whether they check it alone or in a batch. The usual batch
equation multiplies by the cofactor, so it accepts signatures that crypto/ed25519 refuses. Using it means changing the
rule for everyone, including verifiers in other languages, and one bad signature makes the whole batch be done again.

## The idea

There are only tens of keys, and they live for years. With a table of multiples for the base point and one for the key,
`[S]B − [k]A` is 48 additions and no doubling. We then encode the sum and compare it with `R`, exactly as the standard
library does. Encoding takes an inversion (2.6 µs), which a batch shares. Each answer is still exact and independent.

## Numbers

`go test ./sig -bench . -cpu 2 -count 3`, on a shared AMD EPYC with 32 cores. 32,768 different signatures over 20 keys,
so that tables are read all over. Microseconds a signature, the median of three:

| | alone | in 4 | in 64 |
|---|---|---|---|
| crypto/ed25519 | 38.7 | | |
| curve25519-voi | 27.4 | | |
| curve25519-voi, keys expanded | 22.8 | 15.8 | 11.0 |
| ours, before a key has a table | 43.7 | | |
| ours | 8.7 | 6.9 | 6.7 |

Signing is voi's, 9.1 µs against the standard library's 15.9. It is constant-time, and a test holds it to the same bytes.

## What we tried

**Copying the entries first** (64d7043). We guessed that copying all table entries to the stack would overlap their cache
misses. The profile had a quarter of the time in that copy. Reading one byte of each cache line in a very short loop, and
adding through pointers, replaced it (ba01911).

**Table widths.** Seven processes at once, to share the L3 cache as a local network does, in batches of 64. The median
process, in two runs:

| base, key width in bits | MB a key | µs |
|---|---|---|
| 12, 8, copying | 0.5 | 11.3, 9.0 |
| 8, 8 | 0.5 | 8.6, 7.9 |
| 12, 8 | 0.5 | 8.9, 8.0 |
| **12, 10** | 1.7 | 7.4, 6.8 |
| 13, 10 | 1.7 | 7.6, 7.0 |
| 13, 11 | 3.1 | 6.9, 6.1 |
| 15, 10 | 1.7 | 6.5, 6.3 |

We expected wide tables to lose to cache misses, and they didn't. We stopped at 12 and 10 for memory: 20 keys take 40 MB,
and the limit of 96 takes 170 MB.

**Our own field arithmetic.** Multiplication is half of what is left. A throwaway 4 × 64-bit version in Go took 8.8 ns
against the library's 11.1, which would save about 0.8 µs a signature. We did not want unreviewed carry chains in the code
that decides who signed, for a tenth of its time. We [came back to it](#four-words-after-all).

## The cache

A table takes 3.4 ms to build, or about 80 checks without one. A key earns it after 100 uses, so keys that come and go can
at worst double the work, and a one-off command builds none. One background goroutine builds them, so no check waits. Readers
load an immutable map, and mark a table as used by generation, so they seldom write to shared memory.

## How we know that it is the same rule

The tests compare it with crypto/ed25519, with and without tables, alone and in batches: on flipped bits (200,000 cases
with `-rounds`), on every mix of small-order parts in the key and in `R`, on other encodings of `R`, and on `S + L`.
Scalars at which the signed digits carry are compared with the library's own multiplication.

## Four words after all

In a drain, checks were 32% of the leader and 42% of each follower. Our estimate above had counted only the multiplications. In four words a sum or a difference needs
almost no carrying, halved addends spare one addition, and a table is a quarter smaller.

Nine alternating pairs on a busy Zen 5, in batches of 64, fell into two groups, probably by whether the core's other thread was busy: 9.4 against 7.4 µs, and 12.4 against 10.6.
A table is built in 3.4 ms instead of 4.7. A second reader proved the ranges by hand, and saw each of 45 dropped carries fail the tests.

| not kept | |
|---|---|
| One row of the product in a loop | It reads better, but was a quarter to two thirds slower in five runs of six. |
| A store between the rows, so that the compiler spills less | No gain. |
| Hints from the client, for a true batch check | A client is idle in an outage, and could send the point R/8. That keeps the rule exact, and spares the square root. By our count it gives 3.7 µs against 5.4, and only in batches of a thousand. Clients that share signatures would gain nothing. Not built. |
| Profile-guided builds | `BenchmarkFollower` was slower in three pairs of four, and allocated 3,740 bytes a write instead of 3,060. |
