# Committed entries outrank any tail

## The problem

A recovery's base is put together from logs that may have holes. Past its commit each log has a *tail*. Mostly that holds saved writes whose certificate was not yet stored, but a deposed leader's holds writes that were never saved.
The plan judged a base by its length, so [a long false tail made 40 saved writes void](../bugs/recovery/simulated-base-omits-a-root.md).

## The decision

Every committed write of a pooled log is in the base, is reported as a fork, or must be given up by name. The search for a base stays a heuristic, and one predicate judges its result.
`misses` asks whether a log has committed something that the base is not shown to hold. It compares a root where the log knows one. A state or the end of a pack has none, so there it compares the source's own last entry.

- If the replay from the genesis misses anything, the plan tries each later state, the newest first.
- Each source that the final base misses needs `--give-up`.
- A tail also serves as a bridge: it is read only up to where some log has committed entries again.

One kind of committed write is still an ordinary loss, which the plan lists and `--accept-loss` covers: the last writes of a bucket's newest pack, which no root entry follows.
Nearly every bucket ends so, and a flag that is always needed would teach signers to pass it unread. That they are lost at all is [an open bug](../checks/history-of-0.6.0.md).

## What was tried

| option | result |
|---|---|
| compare sizes | 42 of 50 pools with a deposed leader and a holed disk lost saved writes, or asked for no `--give-up`. |
| compare only checkpoints with a known root | All 50 passed, but a long tail still hid a bucket's snapshot. |
| demand `--give-up` for every miss | It also demanded it for an export whose last write is damaged. We excused that case at first, [which was wrong](../bugs/recovery/damaged-last-write-passes-for-loss.md). |
| never take a tail | Not tried. A voter stores a certificate only with its next sync, so nearly every recovery would lose saved writes. |
| one reader of history for nodes and plans | Not built. A node checks pieces against a root that it knows, and a plan must find the root. Of the pool's 2,062 lines, 1,387 read formats that must stay readable. |

## The simulator

It pools each survivor's state beside its log. For that the pool had to learn the simulator's small bundles: with the standard ones, no simulated state could be a start.
Its first such run showed a disk that had just installed a snapshot, and had no certificate for it. The plan rightly demanded `--give-up`, and asked for a later receipt.
The simulator now checks that first plan against the rule above, adds a receipt, and demands a second plan that gives nothing up.
