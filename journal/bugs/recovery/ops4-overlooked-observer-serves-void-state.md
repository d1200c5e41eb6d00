# An overlooked observer took the order, and answered reads from the void history

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An observer had been admitted past the base. `recover install` took it for a new node, and after a new vote it answered linearizable reads with a void value.

**Cause.** Entries were held to the order only as they arrived. The installation knew old nodes only by the lineage, which names no observers. A read is released by size, and the void log was the longer.

**Fix.** There are three checks, since each covers a case that the others do not.

| where | check |
|---|---|
| `recover install` | It refuses a node that the order does not name, if its disk has followed the ledger without the order, or cannot be read whole. |
| a node's start | It stops if its state lacks the order's link, if another entry is in the order's place, or if its last certificate is void. Release 0.4.0 may have installed the order. |
| the SDK | Every read demands a size past the newest order, even in a new session. A node on the short side of a fork can never get there. |

**A wrong first try.** The installation first looked only at the logs that it could read, and so passed a disk that it could not. The drill of two recoveries caught that.

**Tests.** `TestAnOverlookedNodeCountsForNothing` for the start, and `TestTwoRecoveriesInARow` for the installation and the reads. Both fail on 0.4.0.

**Cost.** An old observer must fetch the ledger again, even if its log lay within the base.
