# The manual's warnings, read for unsafe defaults

A model that has worked on the code read, at ba674ce0, the pages on trade, dual control and the gateway whole, and every flag of all 125 commands.
Of the other pages for users, and of the commands' help, it read each sentence that a search picked out: those in bold, in the imperative, or with words such as "unless you", "cannot tell" and "by default". That was about 160 passages.
The question was whether a user who ignores the warning gets a wrong result, a loss or a leak.

| warning | decision |
|---|---|
| Give `take` and `credit accept` the version that you saw. | [Fixed](../bugs/trade/default-consents-to-replaced-terms.md), with `credit confirm`. The warning is gone. |
| Give `honour` the amount of the invoice. | Stays. The ledger never learns an amount, so there is no default to give. A drawing's share cannot change after the bank has read it. |
| Without `--version` or `--ref`, each run of a command is a new write. | Stays. A run that fails prints the command that repeats it safely. |
| An instruction does not lapse. Keys from before the first control keep their rights. | Stay, as the member's own choices. Both need the member's own second key, or governance key, to do harm. |
| A write that you keep repeating is saved once an offer lapses. | Stays. It is the meaning of "not now". |
| The ledger cannot see the money, or read a credit's terms. | Stay, as limits of any ledger of commitments. |
| Every member can read customer references, records, instructions and notes on proposals. | Stay. The user types them for the ledger. |
| Keep receipts, and back up the salt secret. Keep `profile.json`, dossiers and buckets secret. | Stay. Files are made private, and no command overwrites a proof. |
| Check that the holder in a dossier is the party that you deal with. | Stays. Only the reader knows that party, and the verdict names the holder. |
| A stale read and "not now" are not checked by a second node. | Stays. The first is asked for by name, and the second promises nothing. |
| Do not rotate a feed's file with `copytruncate`. | Stays. The feed notices, and gives those events again. |
| In another browser, a form that is filled in anew makes a new write. | Stays. Two presentations may be meant, and a bill can back only one. |
| Never copy a node's keys or counter. Never vouch falsely. | Stay. They take an operator's own act, and are [known issues](../../docs/known-issues.md) for odd sets. |
| Without an anchor or an order, a verifier can be misled. | Stay, as known issues. `verify` says when it had no anchor. |
| The metrics' address has no access control. `http` to a bucket and `--behind-proxy` are in the clear. | Stay. None is a default. |
| A node cannot tell whether two access keys belong to one account. | Stays. No answer of S3 shows that. |
| `--unprotected`, `--anyway`, `--accept-loss`, `--accept-time`, `--give-up`, `--destroyed`, `--lost`, `--new-only`, `--possession-only`, `--blank`, `--stale` | Each overrules a refusal or a check that is the default. |
