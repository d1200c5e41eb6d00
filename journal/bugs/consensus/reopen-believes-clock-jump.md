# A node that reopened its stores believed a jump of its clock at once

**Found by** an independent test of the core, by a model.

**How it showed.** All clocks jumped 20 hours, and were rightly doubted. Two nodes of three then had their logs rotated, and reopened their stores. Receipts were dated 20 hours ahead from then on.

**Cause.** The doubt lived in the consensus core, and each session makes a new one, which believes its first reading. A snapshot or any mending did the same.

**Fix.** The process keeps the time that it believes (`node/clock.go`), and gives each new core that as its first reading.

**Test.** `TestANodeThatReopensItsStoresStillDoubtsAJump`.

**Cost.** The hour of doubt begins anew at each reopening.

**Without the fix.** A review by another model took it out, and the test failed. It passes without `keepBelief` alone, which matters only once the believed time has moved by over 5 minutes. That part has no test.
