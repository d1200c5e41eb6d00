# One table of events

In 0.5.0 the word `unwind` was in 29 files, and adding offers had changed 58. A place that was forgotten failed open: a bill's event with no rule was saved as a transfer,
escaped a demand for approval of transfers, and missed the feed of a new party.

`trade/table.go` now has a row for each event: its first version, payload, rule, names for approval, parties, description, help and input. No column has a default, and a row that lacks one is dropped, which leaves its op unknown.
A plain event takes a number, a row and a rule, which is three source files, and a method of the SDK if it is to have one. Its command, its route and its entry in `/v1/forms` follow from the row. Tests fail until it has a vector for the verifier page, and a story under dual control.

The digests of versions 1 to 5 did not change, and the exhaustive explorer passed unchanged.

## How a row names its rule

| option | verdict |
|---|---|
| A constant, and one switch with a default that refuses | It costs nothing, but the row and the switch are again two places. |
| A function, with the write's state on the stack | Go moves whatever is passed through a function value to the heap, so each write would allocate about 1 KB. |
| **A function, with that state in a pool** | No allocation, and the row reads as the whole definition. |

The best of 180 short runs of `Judge`, on a crowded machine. The second column also has all of version 6's rules.

| write | before, ns | after, ns |
|---|---|---|
| put a record | 263 | 296 |
| issue a bill | 533 | 610 |
| release and transfer | 626 | 675 |
| honour | 1,397 | 1,533 |

Allocations are the same. At 25,000 writes a second, 80 ns is 0.2% of one core.

## What stays written by hand

- An event with inputs of its own keeps its flags and its request's type. Their checks and hints differ too much for a table to say them more briefly. A form is derived from that type.
- The verifier page shares no code with the rules, so that one mistake cannot fool both verifiers. It is tested against `trade/testdata/events.json`.
- `Bill.Follow` used to judge a dossier under version 1, as the one that allowed the most. A return needs what only version 6 remembers, so it now has its own set of features.
