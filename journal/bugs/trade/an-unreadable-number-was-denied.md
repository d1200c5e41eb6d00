# The console and a command denied a sealed bill that they could not read

[A check](../../checks/a-bank-on-a-sealed-ledger.md) found this before any release.

A bank that was no party typed a live bill's number into "Look up". The console said that no member had issued it. It had asked the gateway for each issuer, and taken every 404 for proof.
It now says that it can read no such bill, and that a sealed one needs its sealed id. That holds on every ledger, so the console need not know who seals.

The client made the same claim in one case, and so did the commands and the gateway. On a ledger that was founded clear, a member with no seeds asked for a number of an issuer that seals.
`readByNumber` saw that the issuer seals, but passed on "there is no bill as of position 10". It now gives the answer that every other member gets.

All the console's browser tests had run on clear ledgers. `web/console/test/sealed-ledger.test.ts` runs on a sealed one, and failed with the old bundle. `TestAMemberWithNoSeedsDeniesNoSealedNumber` failed before too.
