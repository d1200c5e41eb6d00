# A client with a slow clock waited 3 s for its first write

**Found by** [the review of the fault tests](../../checks/fault-tests-of-0.4.0.md), from the code.

**Cause.** An untrusted node may date a request at most 10 minutes past the client's own clock and the other nodes'. That bound is lifted if no other member's node is in reach. A node whose first dial hung counted as in reach until the dial timed out,
and so every request of those 3 s had expired as it was signed.

**Fix.** Such a node counts for 1 s, which is enough for a dial at any distance.

**Cost.** A dishonest node that can also keep all others from a new client for 1 s gets a request with a long life. It used to need 3 s. Taking the time from a certified entry would close that too, but needs one more call, and was not built.

**Test.** `TestASlowClockAndHangingDialsCostAWriteUnderTwoSeconds` waited 3.1 s before.
