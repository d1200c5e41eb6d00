# A power cut at the gateway lost the record of who had asked for saved writes

**Found by** an independent test of leads from the manual, by a model.

**How it showed.** A named token transferred ten bills in 20 s, and the gateway's machine lost power. `writes.log` had none of them. The ledger names only the key, which many tokens share.

**Cause.** The gateway appended each line and never synced it. The manual admitted that "the last ones" could be lost, but Linux keeps such pages in memory for 30 s.

**Fix.** A write leaves only once its line is synced (`logFile`). One goroutine at a time writes and syncs all lines that have come meanwhile, so writes share a sync.
The session's folder already had that mechanism, so it moved to `internal/door`, and both use it. A caller waits at most 2 s, and is then told `write-log`.

We considered syncing only the `sending` line. But two tokens can send different transfers of one version, and only the second lines tell whose was saved. So both lines are synced.

**The same mistake elsewhere.** The log stayed open for ever, so after a rotation that removed the file, lines went into a file with no name. Each visit now checks that the
open file still has the log's name. A new file's folder is synced. Tokens' files, cursors, keys and receipts already went through `files.Replace` or `CreateOnce`, which sync.
[The session](../client/lead4-session-goes-back-after-power-cut.md) did not.

**Test.** The script `lead4-write-log-lost-in-power-cut` cuts the power of a loop device, and CI runs it. It fails on 0.4.0.

**Cost.** At a gateway with named tokens, a write waits for two more syncs of the log's disk. That [adds](../../measurements/cost-of-0.5.0.md) 9 ms to the p99 at the peak. A gateway without named tokens has no log, and pays nothing.
