# A writer key can hold off its own revocation, and stop its member's other keys

**Found by** an independent test of the core, by a model.

Commit 19c52905. Unchanged nodes, commands and SDK, and no fault.

**Promise.** "A stolen writer key cannot hold off its own revocation" (docs/forwarding.md, P19). A valid write is saved within 2 s.

**Steps.** Four voters. bank1 adds writer key 2, in a profile with no governance key. A client of docs/wire.md under that key saves 30,000 small records
every 10 s, in fences that live for 58 s. Meanwhile:
- bank2 writes in 0.1 s.
- bank1's transfer of an unrelated bill, under key 1, exits 3 after 10 s.
- `member key revoke 2 --timeout 70s` exits 3 after 70 s. Key 2 saves 210,000 more writes.

It showed in 2 of 2 runs. With `--control` the program sends the same records without the mark of a fence, and both commands succeed within 0.1 s.

**Cause, from the code.** In internal/node/state/overtake.go, a member's table of fences overflows at 49,152 hashes, and `forget` sets `forgottenOnSubject` to the latest expiry.
That value is the *member's*, and not the key's. `isFencedOff` then stops every request of the member that expires earlier, and `hasBeenWritten` is always true of governance.
A fence counts if it lives for up to 60 s, and the SDK signs for only 30 s, so renewal never gets past it. By the code this lasts as long as the program runs.

With `--sdk` the unchanged SDK does the same, by way of core8-cancelled-writes-push-expiry. That also showed in 2 of 2 runs, and its control held.
Any client can choose its expiries, so the fix must be in the node.

**Fix.** Under version 6, [guards](../../decisions/guards.md) take the place of fences. A ledger that has not voted it in keeps them, and this bug (`fences-under-version-5`).

**Test.** `scripts/known-issues core8-fences-block-revocation`.
