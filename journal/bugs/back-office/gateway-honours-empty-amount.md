# The gateway took an empty text for a field left out

Found by an independent test of the clients, by a model. An honour with `"percent": ""`, as an unset variable gives, was saved with no
check of the amount. So too an amendment kept the old cap, a credit was issued without its tolerance or one of its banks, a drawing got
a number of the gateway's choosing, and a list or feed with `member=` showed the gateway's own member.

**Cause.** Go's empty string stood for both. `to` and `for` had each been given a check of their own.

**Fix.** The decoder refuses an empty text in any field of a body or a query, as the commands do for flags. The exceptions are `after`,
`cursor`, `node`, `note` and a record's `value`, where it is plainly meant. A `null` was [a later find](gateway-null-skips-check.md).

**Test.** `TestGateway/empty_fields`, which got 200 for the honour before the fix.

**Cost.** A caller that sent `""` for an option that it did not want now gets 400, and must leave the field out.
