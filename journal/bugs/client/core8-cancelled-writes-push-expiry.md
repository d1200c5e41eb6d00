# Writes that are given up quickly push a client's expiries ahead, and a late copy then overwrites a confirmed write

**Found by** an independent test of the core, by a model.

Commit 19c52905. Unchanged nodes and SDK.

**Promises** (docs/sdk.md, P45, P46, P8). `Until` is at most 30 s ahead. A write that ended with `MayBeSaved` is never saved behind a later write of that
client on its record. A valid write is saved within 2 s.

**Steps.** Four voters. One client puts one record in a loop with a deadline of 1 ms, so it gives up about 500 writes a second.
1. With no fault, `Until` is 50 s ahead after 11 to 14 s.
2. The loop stops. A second client of that profile waits 19.2 s to put that record, on an idle ledger.
3. The loop goes on until `Until` is 85 s ahead, and stops. The leader is paused. On *another* record the client puts "loaded", which times out
   after 200 ms, and then "delivered", which gets its receipt. The leader resumes. The record now says "loaded".

It showed in 2 of 2 runs, and on 8 of 8 records. `--control` gives the loop a deadline of 5 s and keeps the pauses: no wait, and 0 of 4 records.

**Cause.** `protocol.FenceAfter` returns a time after the stray's even when that is past `latest`. There are 20 marks in each 100 ms, so each fence that
becomes a stray adds 5 ms. Over 200 in a row each second outrun the clock. `strays.fence` (internal/outbox/strays.go) is one value for the whole client, so all
its later fences get that expiry. `Machine.noteFence` (internal/node/state/overtake.go) lets a fence of up to 60 s close its subjects to clients that sign for 30 s,
and ignores one that lives longer, so the stray passes.

**Fix.** Under version 6, [guards](../../decisions/guards.md) take the place of fences. A ledger that has not voted it in keeps them, and this bug (`fences-under-version-5`).

**Test.** `scripts/known-issues core8-cancelled-writes-push-expiry`.
