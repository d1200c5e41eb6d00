# A running node overwrote its true counter when the platform folder came back

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Nodes were started on a platform folder without their counters. The operator put the right folder back, and then restarted them. All stayed `old-disk` for good.

**Cause.** [Our own fix](counter-file-name.md) writes the counter again when its name leads elsewhere, and held that what it replaces cannot be newer. It can, if the node began on the wrong one.

**Fix.** A counter that has never advanced leaves a used one in place, and advances no more. Any other keeps a copy of what it replaces.

**Test.** `TestANewCounterLeavesTheTrueOneThatComesBack`.

**Cost.** None.

**Without the fix.** A review by another model took it out, and the test failed. No test noticed if the replaced file was not kept. `TestACounterWhoseFileIsRemovedOrReplacedIsWrittenAgain` now does.
