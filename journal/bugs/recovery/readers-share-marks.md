# One client mixed the marks of two sides of a fork

**Found by** [a model that used the programs as an operator would](../../checks/keepers-sequels-and-cursors-tested.md), as `ops-gateway-mixes-sides`.

**How it showed.** A gateway served one reader from side A of a fork, and then another from the shorter side B. After a recovery whose order named no fork, a reader kept 8 void events and lacked 8 saved ones.

**Cause.** [A cursor's marks](reader-of-dropped-fork-misled.md) vouch for a reader only if all of them lie on one history. A client kept one record of marks for all its readers.
It checked a shorter node only against the marks up to that node's size, which may all lie before the fork. So B's marks joined A's, and cursors took marks from that record.

**Fix.** The shared record is gone. Each reader's marks are in its query's pin, and one rule guards them: a page joins a pin only if its node has proved the pin's newest mark, over the link that gave the page.
A node that is too short for that is asked again later. The mark stays the same meanwhile, so a node that merely lags costs only time.

The client still remembers the pins of its last 64 readers, and never merges them.

- A resumed cursor copies the finer marks of one pin that has the cursor's newest mark. A root fixes all that is before it, so this needs no node. It keeps a stream's undo short, and spares a gateway a call for each page.
- A query with only a position copies from the latest pin that has got so far.
- `CursorAt` cannot tell readers apart whose queries are not pinned. So `Feed` and `Spans` also hold such a reader to the client's furthest pin.

**Also closed,** from reading. A page and its proof could come over two links, from a node that had changed sides in between. Two copies of a query could both pass the check before either had added its page.

| rejected | why |
|---|---|
| Keep one record, and have a shorter node wait for its newest mark | On a busy ledger that mark never stands still, so a reader on a slower node could wait for ever. |
| Keep no pins at all | A cursor has only nine marks, so a stream that reconnects would undo far more. Programs that give `CursorAt` a new query would get coarse marks. |

**What is left** belongs to the limit of a bare position. `CursorAt` with a query that is not pinned has to guess whose place that is. It can guess wrongly if one client has read both sides, by pinned queries or by `Entries` alone. The feed's command and the gateway pin all their queries.

**Tests.** `TestTwoReadersOfOneClientOnTwoSidesOfAFork` and `TestTwoFeedsThatAreNotPinnedKeepToOneSide` failed before. `TestAReaderWaitsForANodeThatMerelyLags` passes before and after.
`TestEveryReaderThatObeysEndsWithTheLedgersEvents` draws pages, handlers that die, restarts and changes of side, and then one recovery. One of its 12 seeds failed before, and 200 pass now. It has no member's feed, and never both sides at once.
