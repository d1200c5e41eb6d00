# A paused node was gone, with nothing in its log (no fault of the product shown)

**Found by** the project's fault suite before 0.2.0, twice: in the [short form of `retire`](../../checks/faults.md#a-paused-node-that-ended), and in the first [`go-betweens`](../../decisions/regions.md).

**How it showed.** A node that the suite had paused had ended when it was to resume. No write was lost.

**Cause.** Not found. A paused process runs no code of its own, so a signal ended it. The code shows this much:

- No node sends another a signal. The only kill in the product is a node's of its own watcher.
- The suite signals a node only while that node holds the lock on its pid file, and did so then too. A stale id would have to be another program's.
- When a shell ends, the kernel sends SIGHUP to a process group that it leaves with a stopped member. That fits the second case. Nodes ignore SIGHUP since 4d4a407, which was made
  within an hour of that run's record. Whether the run had it is not recorded, nor why the other nodes would have lived.

**Tried.** 83 pauses at the time, and 270 by an independent test, did not repeat it. Nor did 150 pauses of three real nodes at 500 writes/s, each with a SIGHUP while it was stopped: all three lived, and no answer was wrong or unknown.

**Seen again** before 0.5.0, in `impatient`. The shell that had started the suite in the background ended while two nodes were paused, and both were gone with "signal: hangup". That fits the third point above.

**Status.** Nothing was fixed, and nothing shows a fault of the product. With no case that shows it, it has no expected failure. The suite reports a node that ends unprovoked, and names the signal.
