# A running gateway goes back on a read-only profile

**Found by** an independent test of the clients, by a model.

**Promise.** P42: a session never goes backward across programs that share a profile.

**What happens.** A command writes, and reads position 7. The gateway on that profile then gives a stale read of position 5, with the old value.

**Cause.** `ObserveNewest` ends the doubt for good after one linearizable read, though the profile stays read-only.
This is close to `unstored-session-goes-back`, which names only full and hung disks. docs/sdk.md partly admits it ("the client's own session").

**Script.** `run` needs root. `--control` mounts the profile writable, and the gateway answers 503.

**Open.** No fix has been tried.

**Test.** `scripts/known-issues cli8-read-only-session-goes-back`.
