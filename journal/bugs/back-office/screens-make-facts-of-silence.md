# Screens said "nothing" where they had not looked

| the screen said | the cause | now |
|---|---|---|
| A bill's page showed no waiting write. | It read only the first 100 instructions, matched only their own document, and asked only for a write token. | It reads every page, for every token, and matches the bills of a drawing too. |
| "Nothing is waiting", to an approver | The card read one list of three. | One card gathers all three, and names what it has looked at. |
| The same, to a buyer who must pay before a lapse | Nodes list a taken offer only for its seller. | `Client.Purchases` reads the sellers' lists. |
| The voters bear no dishonest member, and there are 0 copies. | No voter had answered. | `protection_unknown`, "Not known" and "At least". `status` no longer calls a node "down" that may only be slow. |
| "Operating normally", while the gateway's HSM was gone | The page asked only the nodes. | It also asks `/v1/status/signing`. |
| A retired node had vanished from the table. | A node that did not answer in time was dropped like one that refused the connection. | It reads "Not heard, and may still run". |
| An accomplished bill "is active". | A certification was described in the present tense, also when a used reference fetched an old one. | It reads "was active", and the console warns of the repeat. |
| "This is signed", as the last line in view | "No vote was cast" was below the fold. | Every outcome comes first in its dialog. |

`silence.test.ts` and `endings.test.ts` have a test for each.
