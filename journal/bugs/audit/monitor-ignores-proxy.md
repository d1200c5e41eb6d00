# The monitor ignored HTTPS_PROXY

**Found by.** An independent test of the auditor's commands, by a model.

**How it showed.** Behind a proxy it checked no node.

**Cause.** Its filter on node names replaced the SDK's dialer.

**Fix.** The SDK's dialer is public as `client.Dial`, and the filter calls it.

**Test.** `TestCommandsGoThroughAProxy`, and the find's script.

**Cost.** None.
