# A revoked key kept its detours, and its member got none

**Found by** [a test of detours](../../checks/detours-tested.md) on five real nodes.

**How it shows.** One writer key opens its member's whole share of a guide, which is 512 detours. The member revokes the key. The detours stay open, and the guide refuses the member's other keys.
The revoked key could read and write nothing.

**Cause.** The key was judged only when a detour opened.

**Fixed.** The node at the far end looks the key up once a second, and hangs up once it is gone from the roster. The guide could not do that, since it is often cut off from the ledger.
`TestADetourEndsWhenItsKeyIsRevoked` shows it.
