# A first start that ended early made the folder look moved

**Found by.** An independent test of the operator's tools on real processes, by a model.

**How it showed.** A node of 0.1.0 was killed just after its first start on 0.2.0. It then waited for every voter, and the upgrade stopped writes. A `chown -R` at any time did the same.

**Cause.** The folder is judged by the times of its files, which opening it changes. And a platform key that had changed after the folder was made was taken for a copied platform.

**Fix.** The node keeps the finding in its counter before it opens the folder, and so does `node fill`. The finding names the folder, and from the end of the first opening
also the stamp, vote, size and root of its ledger. So a folder that is swapped or written over after that start is still in doubt. A changed key no longer counts once the node has
written its ledger and moved its counter since.

**Tests.** `TestAFirstStartThatEndsEarlyCostsNoTrustAndLendsNone`, `TestAChownUnderTheOldReleaseCostsNoTrust`.

**Cost.** One more sync at the first start. A `chown -R` after the node last signed still looks like a copy that kept its dates; the loop of the manual now goes on in that case.
If the first start is killed before its ledger is open, and a peer's files with a fitting stamp are then written over those in `ledger/`, that goes unnoticed.
