# A record after the last speed work of 0.6.0

A model that wrote none of the code recorded what clients sent and got back while real nodes failed under load, and judged that against the promises.
All nodes and clients shared three cores, often with other runs and builds, on a machine whose load was 57 to 93. So the waits say little.

## The promises

- A saved write survives, is saved once, and has one place on all nodes. A refused one never appears. Reads are fresh, and no session goes back.
- Nodes change only by votes. They come back from power cuts and empty disks, and a retired one says when it may be switched off.
- A node never serves damaged data, and repairs it.
- A write that has been filed is saved only by its approval, even if its member lifts the demand.
- A bulk issue can be run again, and then gives the first receipts.
- With a majority up, a write takes at most 2 s.

## What held

No run lost a write or gave a wrong answer, and no node panicked or halted.

| what | build | result |
|---|---|---|
| First filings of some 40 members: beside 0.5.0, racing the bare write, rolled back at an election, across kills, clean stops and a snapshot join of every node, and by a successor | db7a5842, 4a622028 | All 563 later bare writes were denied, with each node leading in turn. So were the successor's 18 repeats. Five filings were rolled back from a leader's disk. |
| The same with a planted bug, which forgets filers at a start | 4a622028 | It showed at once: voters refused the leader's entries. |
| The table that holds a member's only instruction is damaged while its node is down | 4a622028 | The node rebuilt its state, and denied the bare write. |
| Twelve old packs on two nodes are flipped, zeroed, swapped or removed, with size and time kept, and a third node is wiped | db7a5842 | All nodes served the same entries, and each pack was mended in about 15 s. |
| A bulk issue of 12,000 bills is signalled six times, and then run twice at once, during 52 faults of nodes | db7a5842 | Each bill has one entry. No receipt was torn, moved or lost, and no temporary file stayed. |
| The suite's `blackout` (seed 401), `mixed-sales` (402) and `rot` (405) | db7a5842 | Every check held. |
| `mixed` in regions (406), `dishonest` (407), `return` (408), `amnesia` (409) and `two-nodes` (410) | 4a622028 | Every check held. |
| `join` (413), on a store tuned to small tables, with two of them open | 4a622028 | Every check held. |
| `mixed` with six voters in regions and `--office` (414), and `blackout` at 2,000 writes a second (415) | c8fc1559 | Every check held. |

## What broke

- **`upgrade --voters 4 --rate 600 --seed 403` with `--office` fails `recovers`** on db7a5842. It retires an upgraded node while two of the three remaining voters run 0.5.0.
  That node counts only upgraded keepers, so it never says that it may be switched off, and the scenario waits for that before it upgrades the rest.
  The changelog describes this wait, but the promises and the scenario do not allow for it. Nothing was lost, and the run never reached version 6.
- **Three runs broke `two-seconds`, and nothing else.** None was repeated on idle cores.

  | run | writes a second | worst wait with a majority up |
  |---|---|---|
  | `join` (404), db7a5842 | 3,000 | 2.3 s |
  | `blackout` (411), 4a622028 | 8,000 | 7.4 s |
  | `blackout` (412), with two of some 120 tables open | 2,500 | 7.7 s |

## Not tried

Twelve voters, the peak rate, real packets, a power cut under a bulk issue's receipts, and a write that was filed before version 5.
