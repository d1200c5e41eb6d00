# A client kept the writes that a node never answered

**Found by** a model's reading of the code.

**How it showed.** Beside a node that answered pings and no writes, every write sent there stayed in memory until the link closed.

**Cause.** A call stays open after its writes are recalled or given up. The bytes of such calls also no longer counted against the socket's room, so `Submit` could
write to a full socket itself, and wait there past its context.

**Fix.** Once a second, calls whose writes all have a result are forgotten. A caller writes directly only if answers show that the node has read all but 16 KiB.

**Tests.** `TestWritesThatANodeNeverAnswersAreLetGo`, `TestACallerDoesNotWriteToASocketThatMayBeFull`.

**Cost.** None measured.
