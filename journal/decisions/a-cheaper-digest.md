# A cheaper digest

## The problem

With 12 voters and 80,000 writes/s in batches of 64, a follower spent 12.3 µs on a write, and 2.6 of them in [the digest](state-digest.md). Most of the
collector's 0.6 µs was for its garbage too. A write puts about 2.1 rows in or takes them out, and each needed a SHA-256, a new AES key, 1 KB of garbage
and 2 KB of key stream. Figures are from a shared Zen 5 machine, unless a line says otherwise.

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
| **BLAKE3, through the library's low-level package** | 128 of 64 bits | **304** | 0 |
| BLAKE3, through its ordinary interface, which rows of over 1 KB use | 128 of 64 bits | 327 | 0 |

- A shorter AES stream gains almost nothing, since the cost is the key and its garbage. BLAKE3 needs neither a key nor a separate hash.
- 1,024 bytes are one pass of the library's widest routine. A sum of 512 bytes would cost nearly the same, and Wagner's attack on it would take 2^127, with no margin.
- Plain Go adds a 64-bit lane in one instruction, and four 16-bit lanes in six. Both known attacks depend on the sum's total size, and hardly on how it is cut into lanes.
- The old function in VAES assembly would take about 130 ns by our count of cycles, and would have needed no new format. The system is written in Go, so we did not build it.
  The build with `GOEXPERIMENT=simd`, which was off by default, is deleted, since it would now help only until a ledger's vote.

[Package lthash](../../internal/node/state/lthash/lthash.go) has the security argument. We ran `SIS_linf_cost` of the CRYSTALS estimator over block sizes up to 16,000 and up to 24,000 columns.
It treats coefficients as continuous, so we gave it a bound of 1.5 as well as 1:

| sum | lattice reduction, bound 1 | bound 1.5 | Wagner |
|---|---|---|---|
| 1,024 lanes of 16 bits | 2^2515 | 2^2102 | 2^255 |
| **128 of 64** | 2^1336 | 2^1082 | 2^180 |
| 64 of 64 | 2^701 | 2^572 | 2^127 |

Those figures hold for sets. If a row could count many times, lattice reduction would be far cheaper. That is why an import refuses repeated keys, as it always has.

**In a real follower the gain is smaller than in that table.** We had expected 0.7 µs a write. The digest went from 2.6 to 1.15, and to about 0.95 with the low-level package.
On a machine without AVX-512 it went from 3.1 to 1.7 (three alternating runs), of which 0.8 is BLAKE3's output. The collector's share fell by half or more on both.
Importing a snapshot of 8 million bills went from 139 and 194 MB/s to 388 and 546, in two alternating pairs that also had [the store's changes](cost-of-a-row.md).

## Fewer rows: a digest that trails

If the sum is brought up to date only once a second, a row that changes many times in that second is hashed once. We built that into `BenchmarkFollower`, with the new function: a hash table
nets the log of versions over each interval, and the result is checked against the exact sum. Rows hashed and time for each write, over 3 million writes:

| interval | 200,000 live bills | 8 million |
|---|---|---|
| each root entry, 256 writes | 2.15 rows, 1.01 µs | 1.91 rows, 0.90 µs |
| 25,000 writes, a second at the peak | 2.02 rows, 1.02 µs | 1.90 rows, 0.88 µs |
| 250,000 writes, a second of a drain | 1.46 rows, 1.03 µs | 1.86 rows, 0.98 µs |

It saves nothing. A busy credit is netted within one root entry already, and a bill seldom changes twice in a second. Where rows are saved, the others have left the processor's cache
by the time that they are hashed. Trailing would still take the last share of hashing, a few tens of microseconds, off each commit.

Its price is that a root entry would no longer vouch for its own state. A joiner would need a second root entry, the store could be pinned only where a later entry vouches for it, and a repair
with no leader would have to go back to such a place. So the digest stays exact. We also did not leave any kind of row out of it, since a joiner has no other way to check references or histories.

The first run of this prototype netted almost nothing. It followed each version's link to the older one, and the log leaves that link out once the store has the row.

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

On four real nodes, a ledger of 3 million entries made by 0.3.0 took the vote under 20,000 writes/s. One node was then killed and emptied, and joined from a snapshot
with rows in both sums. The worst wait of the whole run was 51 ms, and an audit of all 3.8 million entries passed.
