# A retired node was called safe while it held the only copy of an accepted loss

**Found by** an independent test of the operator's tools, by a model. `Node.count` went by the voters' read-back alone, which passes over accepted losses.

The fix, the tests and the cost are in [returned-range-lost-again](returned-range-lost-again.md).
