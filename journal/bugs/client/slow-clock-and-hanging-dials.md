# A client with a slow clock waited 3 s for its first write

**Found by** [the review of the fault tests](../../checks/fault-tests-of-0.4.0.md), from the code.

**Cause.** An untrusted node may date a request at most 10 minutes past the client's own clock and the other nodes'. That bound is lifted if no other member's node is in reach. A node whose first dial hung counted as in reach until the dial timed out,
and so every request of those 3 s had expired as it was signed.

**First fix, which was wrong.** Such a node counted for 1 s. So a dishonest node that could keep all others from a client for 1 s got a request with any expiry that it liked,
and could have it saved long after the client had given up. Before, it needed 3 s. The hole was the lifting of the bound, and not its delay.

**Fix.** The bound is never lifted. A node whose clock is past it can prove its time: the client asks it for the directory, which comes with the newest certified root entry, and
raises the bound to that entry's time. An idle ledger's time stands still, so a leader now seals a root entry when a request has expired only by its own clock.
A client with a right clock makes no further call. One with a slow clock and a single untrusted node in reach pays a few round trips, once.

**Cost.** A leader of 0.3.0 seals no such entry. Under it, that client waits until another member has written, or until a second member's node is in reach.

**Tests.** `TestASlowClockAndHangingDialsCostAWriteUnderTwoSeconds` waited 3.1 s at first. `TestANodeThatHidesAllOthersCannotMakeARequestLast` got a request that lasted 10,000 hours.
