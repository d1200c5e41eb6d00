# Wrong answers of the commands and pages, and the kind of each

Each was found as one case. The fix is for its kind, and in one place.

| the case | the kind | the fix, and what else was weighed |
|---|---|---|
| `--count 010` meant 8, and `--successor ""` was dropped | pflag takes any base, and drops empty items | Every integer and list flag is wrapped when the command tree is built, so a new flag cannot forget it. `0x10` and `1_000` still work, since they are not ambiguous. |
| `export --out s3://bucket` made a folder named `s3:` | a path that stands for another place | Every flag whose placeholder is `file` or `folder` refuses a URL, and a `~` that the shell has not expanded. `host:path` is left alone, since it is also a legal name. |
| `verify` called a Mac's `._NAME` files invalid | litter in a user's folder | A file is skipped only if it has both that name and AppleDouble's first bytes. By the name alone, a spoilt receipt of a bill numbered `._1` would pass unseen. |
| a certification "commits to no document" | a refusal with a false reason | It does commit, but has no salt. A better message alone would leave a buyer with no offline way to tie the file to the holder, so `--salt-from` takes the issue's receipt. |
| the verifier page said "Not valid" of a true receipt with a proof and no anchor | a fault of another file, blamed on the receipt | A rejection records which file is at fault. A bad genesis or anchor is "No verdict", and a bad proof is "Not proved". |
| the console said "Honour or refuse it" where the ledger forbids an honour | advice from the drawing alone | It now reads the drawing's credit too. This repeats three of the rules in TypeScript, so the browser test asks the ledger as well, for two of them. It does not know of a bill that has been paid for before, or of every tie by succession. |
| `0.0.0.0` was taken as a node's address | an address that names no one machine | The rules that take it are frozen, so the commands, cards and SDK check it. |
| a slip in `node.json` was told in Go's words | the decoder's own text | The message is built from the error's fields. A fuzz test wants none of Go's words in it. |
| TCP health checks filled a gateway's log | a line for each failed connection | net/http passes on only text. So a connection that sent no byte ends with an error of our own, which the log drops. Other lines are limited to ten a minute. A limit alone would have let the checks hide real failures. |
| the console said "may vote" of a member that had left | a claim that the page had not checked | The nodes refuse such a member's reads, so the page cannot learn more. It now names the kind of token, which is always true. |

A browser test of the console read whichever of two lists loaded first, and failed once when a third list changed the timing. It now names its list.
