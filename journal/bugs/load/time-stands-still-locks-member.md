# A member's allowances did not come back while ledger time stood still

**Found by** an independent test that followed leads in the code, by a model.

**How it showed.** With one voter down and another's clock an hour slow, writes committed and ledger time stood still. After 120 changes a member could not revoke a key, however long it waited.

**Cause.** The 120 changes a minute, and the allowance for denied writes, were counted by ledger time.

**Fix.** The leader counts both by its monotonic clock. From version 3, `apply` no longer counts changes at all.

**Test.** `TestAllowancesComeBackWhileLedgerTimeStandsStill`.

**Cost.** A new leader begins each member's count anew, and an audit of version 3 does not check the pace.

**Left.** Under versions 1 and 2 the count of changes is part of `apply`, so followers would reject a leader that let more in. Votes are not counted, so the members can raise the version meanwhile.
