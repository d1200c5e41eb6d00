# The gateway took null for a guard that was left out

**Found by** an independent test of the clients, by a model.

**How it showed.** An honour with `"amount": null` was saved with no check of the amount. So too `"version": null` made a record's compare-and-set a plain write.

**Cause.** The [fix for empty texts](gateway-honours-empty-amount.md) let `null` through, since generated clients send it for what is not set. So does a script whose lookup found nothing.

**Fix.** The decoder refuses `null` in every field of a body but those where it plainly says "nobody" or "none". A new field is refused until it is listed.

**Test.** `TestGateway/empty_fields`.

**Cost.** A caller that sends `null` for an amount, a version, a number or a flag gets 400, and must leave the field out.
