# An empty "controls" switched dual control off

**Found by** an independent test of the fixes to the gateway and the console, by a model.

**How it showed.** `"controls": {}` beside a change of one key got 200, and every demand was gone. The [refusal of a null](sdk5-null-lifts-dual-control.md) advised just that body.

**Cause.** The route took the ledger's own type, in which a missing list is an empty one.

**Fix.** The route has a type of its own, in which `needs_approval` is required, in the OpenAPI document too. Only `[]` ends the demands. The entry's format is unchanged.

**Elsewhere.** A key's limits with a list left out take rights away, which is safe. The parts of a proposal add or drop what they list, and are shown to voters first.

**Test.** `TestGateway/nested_empty_fields`. It was seen to fail on the old code.

**Cost.** A program that ends dual control with `{}` must send `{"needs_approval": []}`.
