# A far retiree was called "off", and the guard let its only copy be given up

**Found by** an independent test of the core over distant links, by a model.

**How it showed.** A retiree ran 50 ms from the members, and the voters were near. `status` called it off, so the manual's wait for "safe to switch off" never ended.
When it held the only copy of a range, seven plain yes votes accepted the loss.

**Cause.** Once most nodes had answered, a survey gave the rest 250 ms. A retiree always needs a new connection, which takes four round trips. What had not been waited for was reported as down.
The guard [asked again with patience](../governance/guard-passes-halt-beside-far-node.md) only after an objection, and never for a retiree.

**Fix.**

- The guard makes one survey, and gives every node 3 s. Its quick first survey is gone: that could also miss a far holder of a range that had returned, or a far new node that is shut out.
- `Status` waits 2 s for a retiree, and for any node that another hears. Only a node that the others miss too is left after 250 ms.
- A node whose time ran out, or that turned the client away, is `Unheard`. Such a retiree is not called off, and counts against giving up history.
- The same mistake in reads: a new client called entries lost after 250 ms, before it had reached a far node that held them. It now waits until each node's first dial has ended.

**Tests.** `TestStatusTellsARetireeThatIsFarOrSilentFromOneThatIsOff`, `TestStatusWaitsForAFarVoterThatTheOthersHear`, `TestEntriesAreNotCalledLostBeforeAFarNodeHasBeenReached`,
and a case of `TestTheGuardDoesNotTakeADamagedRetireeForEmpty`.

**Cost.** Beside a node that neither answers nor refuses, a guarded vote takes 3 s, and the command `vote` 3 s more to show the standing. A new client takes up to 3 s to call entries lost.
If such an address is a retiree's, `status` always takes 2 s, and accepting a loss takes `--anyway`.

**Wrong turn.** We first had `Status` wait for every node. `TestNewClientIsQuickBesideDeadAndPausedNodes` holds it to 300 ms beside a paused voter, and the others' word lets it keep that.

**Left.** A retiree behind a firewall that rejects connections cannot be told from one that is off. The console does not show `unheard`.
