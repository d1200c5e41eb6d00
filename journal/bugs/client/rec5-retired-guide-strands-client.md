# A client kept a detour through a retired node, and never found its direct way

**Found by** an independent record of clients under faults, by a model.

**How it showed.** A client was admitted to a second node before its only one retired. After a third node restarted, all its checked reads failed until the retiree was switched off.

**Cause.** A node is not dialled while a detour to it lasts. With its guide retired, the client had no node to ask for new detours, and did not know that it could dial one.

**Fix.** A client that is short of nodes and has no guide dials its detoured nodes once a second. Only if that works does it leave the detour.

Closing every detour of a retired guide would be simpler. But a client with no direct way would then lose its writes too.

**Test.** `TestAClientWhoseGuideHasRetiredFindsItsDirectWay`, which failed before the fix.

**Cost.** Up to two dials a second, only from such a client.
