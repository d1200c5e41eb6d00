# A refusal ended as "unconfirmed" just after nodes had restarted

**Found by** [the check of 0.4.0](../../checks/check-of-0.4.0.md), in at most 9 calls of a run.

**Cause.** A client with no second member's node in reach ends a refusal at once, and advises trusting the first. It judged that by its last dials, which may be a second old. The nodes had come back since.

**Fix.** It has those nodes dialled again, and counts itself alone only if every dial that began after the refusal has failed, or has hung for 1 s. The node that refused must still be in reach too.

**Cost.** Behind a firewall that drops packets, such a refusal now takes 1 s to end.

**Test.** `TestARefusalIsConfirmedByNodesThatHaveOnlyJustRestarted` failed with `unconfirmed` before.

**The same with detours.** A later record showed two more such calls, at a client that reached one node. Its detours to the others had failed in an outage, and once one had opened it tried none of the rest again.
When that one ended, the old failures made the client count itself alone. So they did just after its guide had restarted. It now forgets them whenever it has all the nodes that it needs, or has no guide.
`TestARefusalOutlastsTheOnlyDetourThatHadOpened` and `TestARefusalIsConfirmedThroughAGuideThatHasOnlyJustRestarted` failed before.
