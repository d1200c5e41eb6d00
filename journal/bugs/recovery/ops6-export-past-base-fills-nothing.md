# An export that ended past the base gave none of the kept history

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The survivor of a disaster lacked one old bundle, and had stopped one write before the others. After the recovery an export turned up with that bundle, and with the last write, now void.
`node fill`, a link at `export` and `recover plan` all refused the whole export. The members had to accept the loss of writes of which they held a sound copy.

**Cause.** A node compared its tree with the export's only at the export's full size. The pool judged an export by its anchor alone, though it already cut a void disk back.

**Fix.** If the trees differ, a node compares them at the checkpoints that its orders list, newest first, and proves each piece up to the first that matches.
The pool cuts a void export back to the last listed checkpoint that it holds. As with a void disk, the pool must then reach the order, or name it with `--replaces`.

**Not taken.** A search for the longest common prefix needs no order, but would use the export of a fork without a word. Comparing at the base's size alone fails if the base ends with a deposed leader's entries.

**Elsewhere.** The fill of remote packs shares the comparison. A rift is checked against the log's own hashes. Packs and disks already gave their kept part.

**Tests.** `TestAnExportPastTheBaseFillsTheKeptHistory` in `internal/node/join` and `TestAnExportPastAnEarlierBaseGivesItsKeptEntries` in `internal/member/recovery` fail on the old code.

**Cost.** An export of another history costs one comparison for each listed checkpoint before it is refused.
