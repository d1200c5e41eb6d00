# A gateway that could not open its log of writes was ready

**Found by.** A model that restarted gateways as a rollout does.

**How it showed.** With `--write-log` in a missing folder, or at `/dev/stdout` under systemd, `/readyz` was 200 until the first write had failed.

**Cause.** The log was probed only after a failure. The kernel does not open a socket by its name under `/dev`.

**Fix.** A `--write-log` that cannot be opened stops the start. Once there are named tokens, the first `/readyz` stores a probe. Without them the default log is left alone,
so a profile may still be read-only. Standard output and error are used as they are, if their names cannot be opened.

**Test.** `TestGateway/not_ready_without_its_log`, and the find's script.

**Cost.** One line in the log for each start.
