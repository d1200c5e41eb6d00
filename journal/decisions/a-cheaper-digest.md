# A cheaper digest

## The problem

With 12 voters and 80,000 writes/s in batches of 64, a follower spent 12.3 µs on a write, and 2.6 of them in [the digest](state-digest.md). Most of the
collector's 0.6 µs was for its garbage too. A write puts about 2.1 rows in or takes them out, and each needed a SHA-256, a new AES key, 1 KB of garbage
and 2 KB of key stream. All figures here are from a shared Zen 5 machine.

There are two ways down: make a row cheaper, or hash fewer rows.

## A cheaper row

One row of 100 bytes, in one run on a busy core:

| expansion | lanes | ns | garbage |
|---|---|---|---|
| SHA-256 alone, for scale | | 129 | 0 |
| SHA-256 and AES-CTR, before any lane is added | 2,048 bytes | 1,142 | 1,056 B |
| the same | 128 of 64 bits | 1,069 | 1,056 B |
| SHAKE128 | 128 of 64 bits | 2,725 | 0 |
| BLAKE3 | 1,024 of 16 bits, which are the published parameters | 609 | 0 |
| BLAKE3 | 512 of 16 bits | 412 | 0 |
| BLAKE3, through the library's low-level package | 128 of 64 bits | 304 | 0 |
| **BLAKE3, through its ordinary interface** | 128 of 64 bits | **327** | 0 |

- A shorter AES stream gains almost nothing, since the cost is the key and its garbage. BLAKE3 needs neither a key nor a separate hash.
- 1,024 bytes are one pass of the library's widest routine. A sum of 512 bytes would cost nearly the same, and Wagner's attack on it would take 2^127, with no margin.
- Plain Go adds a 64-bit lane in one instruction, and four 16-bit lanes in six. Both known attacks depend on the sum's total size, and hardly on how it is cut into lanes.
- The old function in VAES assembly would take about 130 ns by our count of cycles, and would have needed no new format. The system is written in Go, so we did not build it.
  The build with `GOEXPERIMENT=simd`, which was off by default, is deleted, since it would now help only until a ledger's vote.

[state.md](../../docs/state.md#how-strong-it-is) has the security argument. We ran `SIS_linf_cost` of the CRYSTALS estimator over block sizes up to 16,000 and up to 24,000 columns.
It treats coefficients as continuous, so we gave it a bound of 1.5 as well as 1:

| sum | lattice reduction, bound 1 | bound 1.5 | Wagner |
|---|---|---|---|
| 1,024 lanes of 16 bits | 2^2515 | 2^2102 | 2^255 |
| **128 of 64** | 2^1336 | 2^1082 | 2^180 |
| 64 of 64 | 2^701 | 2^572 | 2^127 |

Those figures hold for sets. If a row could count many times, lattice reduction would be far cheaper. That is why an import refuses repeated keys, as it always has.

## The switch

| way | why not |
|---|---|
| Hash all rows at the vote | 720 million rows take minutes. |
| Hash a pin in the background, and change over at a later entry | It needs a new entry, a rule for nodes that have not finished, and both functions for every write meanwhile. |
| Move a cursor through the keys, a few for each write | A scan of the disk inside `apply`. |
| Mark new rows with a byte | Clients read rows as they are stored. |
| **Keep both sums, and choose by the position that a row records** | Chosen. Every row of trade already records one. |

The cost is that a ledger that has switched decodes each row to find its position, hashes 3 KB at each root entry, and pays the old price once more for each bill that was live at the vote.

A joiner needs the vote's position before it can hash the first row, and no root entry has it. So each stream of a snapshot begins with it, and the digest covers it.
Nothing outside package `state` had to change.

**A wrong guess.** We first took the position from the row that the vote leaves for proved elections. The unit tests passed. The simulator's seeds of the switch failed at once,
because the first proved election deletes that row. The position is now a field of the store's progress.
