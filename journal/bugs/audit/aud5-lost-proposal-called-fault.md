# An accepted loss is called a fault once its proposal is lost (open)

**Found by** an independent test of the auditor's tools, by a model. 0.4.0 has it too.

**How it shows.** A second accepted loss takes the first one's proposal, and none of its votes. `audit` exits 1.

**Cause.** `noteLoss` counts only votes whose proposal it has read, and a vote holds only the proposal's hash.

**No fix has been tried.** The script of this name is expected to fail.
