# A volume that had been refused was waited for

**Found by.** A model that tried a lead from an independent test of the operator's tools.

**How it showed.** Another ledger's volume was mounted over each part of a running node under load. The node stopped and changed nothing in it, as it should. But once the volume was unmounted, the node waited for it.

**Cause.** `data.volumes` was written before the volumes were checked.

**Fix.** It is written once they have passed, and still before the stores are opened.

**Test.** `TestAVolumeThatWasRefusedIsNotWaitedFor`.

**Cost.** None.
