# Archive files with the wrong owner were taken for damage

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Root's copies of the archive were set aside and replaced by empty files. The manual's `chown -R` did not bring them back, and `status` called the entries lost.

**Cause.** `unusable` counted a lack of permission as damage.

**Fix.** It no longer does. The node stops and names the file, as it does for its log.

**Test.** `TestAFileThatMayNotBeOpenedIsNoDamage`, which failed before.

**Cost.** Such a node is down until its operator has cured it. It used to fetch the files again.
