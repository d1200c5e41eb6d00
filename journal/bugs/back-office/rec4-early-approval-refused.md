# The gateway called an early approval "refused", and saved the same request later

**Found by** an independent check of a record of calls to a gateway, by a model.

**Cause.** Under a named token the gateway reads the instruction, to hold it to the token's limits. It passed that read's refusal on as the write's.

**Fix.** A refusal of either read in `permitAction` becomes "not now", unless the id is malformed. That covers `cancel` and `renew`, and a key that the nodes turn away.

**Beside it.** The log of writes named the gateway's own key for a token whose profile could not be opened. Such a line now names no key.

**Test.** `dualControl` in `TestGateway`, which failed for all three verbs before the fix.

**Cost.** None.
