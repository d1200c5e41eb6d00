# Errands, and the client's parts

## The problem

A design review of 0.5.0 found two faults in the shape of `client`.

- **A write's meaning travelled in its context.** Four private values said that a read prepared a write, that a write was only previewed, which call learnt a write's outcome, and whom to tell of a vain round. Fifteen places set or cleared the first. The values also crossed unseen into other clients and into callers' callbacks.
- **One package held everything:** 144 source files and 19,900 lines. The choice of the entry node read the writer's fields, and any file could lock the network.

Behaviour, the public API and the cost of a write were to stay.

## Errands

| option | verdict |
|---|---|
| a field in `Read`, and a parameter wherever there is no `Read` | Not tried. About a thousand lines pass a context, and many steps make their own `Read{}`. One that forgot the field would compile, and would tie a write to one node. |
| a second ledger type that previews | It covers the preview alone. A step that reached past it to the client would send the write. |
| **a derived `Client` that holds an `errand`** | Chosen. It shares all else with the first through one pointer. The steps stay as they are, and `Write` itself refuses to sign in a preview. |

`sealer` became a pair of a client and the shared memory, so it has the errand too. Work that outlives a call, such as the lookout, takes a fresh errand from `meanwhile`.

Two context values stay. `Unshown` is public. The fault suite's log of attempts only watches a write.

**What changed.** `Action.BeforeFiling`, which no release has had, gets a context from `Unshown` and no errand. So its reads go to `Options.Node` if that is set, which the gateway never does. Its own writes no longer count as steps of the action. If a node turns its key away, the action's result is still unknown.

**A wrong guess.** Nothing was thought to use a zero `Client`. A test in `bulk` did, and panicked. It now opens one.

## Packages

| package | holds | source files, lines |
|---|---|---|
| `client/internal/network` | dialling, links, pools, detours, the directory, the choice of the entry node, and putting a question to one node after another | 32, 4,150 |
| `client/internal/checked` | the cross-check of two members' nodes, and the checks of rows, pages, receipts, proofs and picks | 8, 730 |
| `client` | the public types, the writer, trade, sealing, governance and the profile | 115, 15,600 |

`checked` uses `network`, and neither imports `client`. The network calls back through one interface of five methods, all to the writer and none for each write. It reads the writer's backlog from four atomic fields, as it did before.

- **The writer stays in `client`.** It makes `Saved` and `Error`, and judges refusals by the rules of trade. Moving it would have needed a callback for each result.
- **The spread of writes over links is still guarded by the writer's lock.** A lock of its own would be a second one on each write's path.
- **`Error` stays,** since `go doc` shows no fields of an alias. The network has a `Failure`, which is no Go error. So the compiler finds one that has not been converted.
- **The tests on fake nodes stay,** since they drive the public API. The two that reach inside moved, and `checked` got tests of its comparisons.

The review's target of 8,500 lines is missed. It was set when the package had 13,600, before sealing.

## Cost

Allocations for each call, in the client's process, against three real nodes. Each figure is the mean of 400 calls, and includes the client's background work.

| call | before | after |
|---|---|---|
| `Write` | 33 to 35 | 34 to 35 |
| `IssueBill`, clear | 117 | 115 to 116 |
| `Get`, checked by two nodes | 45 | 45 |
| `Get`, stale | 9 | 9 |

The compiler's escape analysis shows nothing new on the path of a write that succeeds. A page of the feed costs one more slice, since `Entry` is a public type. The wait for a receipt was not timed.
