# The simulator

The aim was to run the production code, not a twin, and still afford 100,000 seeds.

## What is real

The replica, the ledger on a crashable file system in memory with tiny files, the platform counter, `apply`, governance
votes, the wire format, and Ed25519. We had planned to swap in a fake signature scheme for long runs. It was not needed:
a seed costs about 40 ms of CPU, of which checking signatures is 27%, since all seeds share their keys and so the
verifier's tables. Time is simulated and the timing is the default one, so the 2 s promise is checked as it stands.

The checker keeps its own tree of every entry that any node held, keyed by Merkle root, and works out terms and sets
from the entries alone. A signature counts from when it leaves its node, whether or not it arrives.

Pebble's crash clone draws its random numbers in the order of a map, so a partial loss of unsynced data would not
replay. A crash here keeps none or all of it, and cuts the power after a random number of disk operations instead.

## What it found

| bug | found by |
|---|---|
| A follower repeated its last signature even from an earlier term, and a new leader tallied it against another checkpoint of that size. It failed its check, so this cost only time. | the script for CCF #6001 |
| A leader that resigned stayed out for 2 s, though a bare majority needed it. | seeds 2812, 5456, 13935 |
| A leaving leader picked the same half-connected heir for ever. | seed 10867 |

Seed numbers are those of the code at the time. Each now has a script. No seed found a breach of safety. Two early
failures were the simulator's own: it missed a truncation that left the size unchanged, and it healed a link without
telling the nodes.

Truncations were rare at first, 575 in 3,000 seeds, because entries travel with their root entry and commit at once. So
faults are also aimed at the moment after a write.

What it missed, the fault suite on real processes found: a leader with slow links, a needless election on cold long
links, a voter with a slow clock, and a leader with holes in its history. None broke safety. The simulator has no
bandwidth, and asks only whether a new write commits, so each needed a script of its own.

## The long runs

| | seeds 1 to 100,000, at 344ad97 | seeds 100,001 to 200,000, at 23e70ee | seeds 200,001 to 300,000, at 49093c3 |
|---|---|---|---|
| violations | 0 | 0 | 0 |
| time on 8 cores of a busy machine | 688 s | 844 s | 659 s |
| elections | 404,287 | 460,238 | 461,986 |
| commits | 2,583,244 | 2,975,742 | 3,010,346 |
| truncations | 25,813 | 29,321 | 29,742 |
| unsigned tails adopted | 9,339 | 11,033 | 11,103 |
| handovers, and those rolled back | 45,152; 454 | 48,065; 503 | 48,069; 503 |
| disks wiped or restored | 252,881 | 266,006 | 264,449 |
| snapshots installed | 78,574 | 90,200 | 90,354 |
| first write after the faults: median, worst | 119, 977 ms | 65, 1,332 ms | 65, 1,221 ms |

That write is timed in about 61% of seeds: those with no snapshot, hole or stalled disk at the time.

## Planted bugs

Each is a small edit of the source, compiled through `go test -overlay`, so the product has no hooks. An ordinary test
run checks that every edit still fits. There are 27: the 24 variants of [the first model](consensus.md), and a second vote in a term, a commit by
size alone, and a cut on resend. Two of the model's variants are claims and not code (`promise-from-commit`,
`anyone-assembles`), so they are planted in the checker, which then fails against the real core.

All 27 are caught. At 25fcf7c, with 3,000 seeds each, the seeds alone caught 23, most within 200. The last were `early-handover`
(seed 1634), `read-id-reuse` (1105) and `keep-leaver` (799). Only scripts catch `sign-old-term`, `stale-vote`,
`unconfirmed-quorum` and `eager-pass`. So the random search is weak where a bug needs three exact elections, and the
scripts are no mere decoration.

Checking causes as well as effects made the difference for disks. "A confirmed node holds all that it signed" catches
`launder` at seed 4 and `no-nonce` at seed 10; the model, which waits for a write to be lost, needed thousands for the latter.
