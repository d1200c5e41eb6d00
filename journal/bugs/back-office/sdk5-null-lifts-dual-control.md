# A nested null switched dual control off

**Found by** an independent test of the gateway, by a model.

**How it showed.** A tool sent `"controls": {"needs_approval": null}` beside a change of one key. It got 200, and every demand was gone.

**Cause.** `checkNoneEmpty` looked only at the top of a body. The [earlier fix](gateway-null-skips-check.md) had only the flat bodies of trade in mind.

**Fix.** It walks all objects and arrays, and names the path. The exceptions hold only at the top, so a nested field is not excused by its name. A file and a receipt are left to their own parsers.

**Elsewhere.** A key's `writes` and `approves`, the items of `revoke`, and all parts of a proposal had the same hole. A query has no nesting.

**Test.** `TestGateway/nested_empty_fields`. It was seen to fail on the old code.

**Cost.** A program that sends nested nulls or empty texts must leave those fields out.
