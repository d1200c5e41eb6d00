# A plan drops the writes after a bucket's last root entry (open)

**Found by** [a check](../../checks/history-of-0.6.0.md) by a model that did not write the code.

**How it shows.** A pack ends at a fixed size, so mostly between two root entries. If nothing else is pooled, the base ends at the earlier one, and the saved writes after it become void. The plan lists that loss.

**What was tried.** [The patch](plan-drops-writes-past-last-root.patch) lets a base end with the pack's last whole request. An order can already name such a base. In one test the order passed the installation's check, and the kept write's receipt was valid under it.
It has not run on real nodes or in the simulator, and is not in the product, since other parts rely on that last root entry:

- A base's file has no end mark. A later plan that pooled the new base called it cut short, and dropped the write again. The patch's test fails on that.
- The state commits only at a root entry or an order, and panicked when it was asked to at the pack's end. Without that commit, the plan reads the lineage from before those entries and the roster from after them. They would disagree if a change of voters lay there; that was read and not run.
- A member signs its request, but not its place or its date. Only the next root entry binds those, so whoever can write the bucket could reorder the last requests. This too was not run.

A whole fix needs an end mark in the file, and must take only writes, and only as far as a pooled receipt proves their tree or the signers accept them unproved.

**Test.** `TestAPackThatEndsWithAWrite` is expected to fail.
