# The guard passed the loss of entries that a running, damaged retiree held

**Found by** an independent review of the latest fixes, by a model.

**How it showed.** A retired node had the only copy of a bundle, and a flipped bit in another. `status` showed it as running and the bundle as lost, and plain votes accepted the loss.
A lead was true too: the guard passed a vote that dropped that node's code version.

**Cause.** A retiree that is mending tells a client only whether it is still needed. The client took it for a node that had answered and held nothing.

**Fix.** `Status.Uncounted` names such nodes, unless they call themselves safe to switch off. While there is one, the guard treats it like a voter that does not answer: it holds back a
vote for a loss, and one that drops a code version or platform key while a range is missing. `status` names the node beside the lost range.

**Test.** `TestTheGuardDoesNotTakeADamagedRetireeForEmpty`.

**Cost.** If that node lacks the range too, the vote needs `--anyway`. The field `lost` still counts only what nodes have said.
