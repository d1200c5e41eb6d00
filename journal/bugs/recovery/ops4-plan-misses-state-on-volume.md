# A plan could not use a state on a volume of its own, or on a read-only disk

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The pool lacked old entries, and the plan asked for "a data folder whose state is past it". It had been given one.

**Cause.** The pool had its own idea of where a state lies, and dropped the error of opening it. It also opened the state in place, which makes a lock file.

**Fix.** It asks `datadir` for the states, also those that are set aside, and opens a stand-in of links. A failure goes into the source's account. See [the account of this kind](ops4-plan-drops-log-past-rift.md).

**Test.** `TestAStateOnAVolumeIsUsedAndLeftAsItIs` fails on the old code. On real nodes with a read-only mount, 0.4.0 made no plan and this code did.

**Cost.** None that users would notice.
