# A writer key could hold off its member's votes, and its own revocation

**Found by** an independent test of the nodes' gates, by a model.

**How it showed.** Under a writer key's flood of requests that each began with the byte 0x80, its member's vote failed, and the revocation took 7 s or failed.

**Cause.** A request's line was picked by its first byte, before any check.

**Fix.** A connection under the governance key has a line to itself. A request that comes under a writer key, as a gateway's does, joins a second line only if the node
has verified the governance key's signature. Any member can read a saved request and send it again, so it must also be unexpired, and one copy gets in each 250 ms. All else waits with the member's other writes.
Connections under the governance key also get their own reader, and their own share of open reads and of memory.

**Tests.** `TestAWriterKeyCannotFillTheLinesOfTheGovernanceKey`, `TestAGovernanceKeyHasItsOwnShareOfTheNode`.

**Cost.** One more check of a signature for each governance request that comes under a writer key.

**Left.** A gateway's reads share its member's part with the writer keys, so under a flood the command line is the sure way to revoke.
