# Sealed by default

**The problem.** A new ledger showed every member's book to its rivals until each issuer had run `member seal`. A default that leaks is a bug.

| option | why not |
|---|---|
| Keys in the members' cards, and so in the genesis | Keys are derived from the ledger's id, which is the genesis's hash. Members that join later need another way too. |
| A setting in each new profile | A bank's profile would not know that a carrier means to seal, and a second profile could lack it. |
| The first issue seals its member by itself | Gateways have no governance key. And a secret that must be backed up would appear unasked. |
| **One word in the charter** | Chosen. |

With `"sealed": true` the rules take no clear issue, filing or certificate of absence, whether or not the issuer has keys yet. Every client has the genesis, so none needs a read or a denial to learn that, and none sends a number to a node.
That also closes what a late or voided `member seal` opened on other ledgers. A number has no clear twin there, so clients skip that search. The cost is a sixth step of founding, which the first issue's error names.

**What the switch found.** The manual's first trade failed: a sealed credit could not pay a beneficiary that was a member in its own name, since the client checked the empty customer's length. Every test of sealing had used customers.

**What it costs.** A sealed call takes the client several times the processor time of a clear one; [the figures](../../docs/performance.md) give both. So `--clear` stays, and the fault suite and the voters' benchmarks keep their clear loads.
