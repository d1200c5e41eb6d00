# Reads with too high a position held up the gateway's other callers

**Found by** an independent test of the gateway, by a model.

**How it showed.** Beside 2,000 callers whose position was past the ledger's end, other callers waited up to 5.5 s.

**Cause.** Up to 64 gets that came together were answered in order, and each that was ahead of the node waited its own 250 ms.

**Fix.** Stale and linearizable gets go apart. Each group is answered in the order of its sessions, under one deadline, and large replies come last.

**Test.** `TestWhatCallsMayCostANode`, "a get waits for no other's session".

**Cost.** One more goroutine when both kinds of get come together.
