# One client's timeouts shut a second client of that profile out of a record

**Found by** an independent test of the core, by a model.

Commit 19c52905. Unchanged nodes and SDK, and no fault.

**Promises.** A valid write is saved within 2 s. Several programs may use one profile at once (docs/sdk.md). The changelog says that after a timeout
"another client under the same key may need one more round trip on that document".

**Steps.** Four voters. Client A puts one record 200 times a second, and gives every tenth write up after 0.5 ms. Client B, on the same profile, puts that record
with the default 10 s. Every write of B times out, with "the writes before this one have used up their turn at the leader".

It showed in 2 of 2 runs: 6 of 6 writes timed out. With `--control` A gives nothing up, and B's 123 writes took at most 0.02 s.

**Cause, from the code.** Each stray moves A's fence to the next 100 ms (`protocol.FenceAfter`), so ten a second keep it at now + 30 s, with the digits 01 or more.
All of A's writes on that record are such fences. B renews to `PlainExpiry(now + 30 s)`, which takes off 20 ms and rounds down to the digits 00. That is always before
A's latest saved fence, so rule 3 of internal/node/state/overtake.go cuts each copy short.

The fence does not run ahead of the clock here, so a bound on `FenceAfter` alone would not fix this.

**Fix.** Under version 6, [guards](../../decisions/guards.md) take the place of fences. A ledger that has not voted it in keeps them, and this bug (`fences-under-version-5`).

**Test.** `scripts/known-issues core8-fences-starve-second-client`.
