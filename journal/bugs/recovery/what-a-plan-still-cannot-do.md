# Three things that a recovery leaves undone are no bugs

**Found by** a review of what the fixes to plans had left, by a model. It also found three bugs: [a log of zeros](log-of-zeros-passes-for-older.md), [damaged states](plan-joins-no-damaged-states.md) and [two lists of signers](planner-names-two-lists-of-signers.md).

| no bug | why |
|---|---|
| A signer does not see an order that was installed in a node alone. | The next installation in that node refuses the rival, and a rival is promised only to be refused or exposed. The members plan again with `--replaces`, and lose nothing. |
| A repeated `recover install` does not fill a node that has been started on an empty volume. | It says so, and the node catches up like any that has lost its disk. To fill a node that may have run would let it pass for whole. |
| Nodes do not use the frames that they keep in `N.dropped`. | A node gives its log up only after damage, and then does not count until it has caught up. If a majority does so, writes stop, as they may without a majority. The recovery then uses the frames. |
