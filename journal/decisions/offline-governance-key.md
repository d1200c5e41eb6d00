# An offline governance key

The manual told members to keep the governance key offline, but every command that used it needed the network. A request also expired after 30 s, which is too short for a walk to a vault.

The rules put no upper limit on a request's expiry, and a node takes a governance request over a writer key's connection. So no rule had to change. A *draft* is a request in a file, with an expiry of 7 days.

| question | options | choice |
|---|---|---|
| Which commands? | Only `vote`; or a twin of each command; or one hook under all of them. | One hook. A member that could only vote would still bring its key online to revoke a writer key. With the option `Offline`, `Write` returns the draft in an error, so each command runs its usual checks up to its first write. |
| A change of several writes | A file that holds them all; or running the command again. | Running it again. `key rotate` was already safe to repeat after any step, so the hook only has to find the writes that are saved. Later steps need the number that the ledger gives the new key. The proofs of a proposal's cards need nothing of the kind, and travel with it. |
| What does the signer read? | Text from the preparer; or a receipt of the proposal; or the proposal itself. | The proposal itself. The online machine is the one that may be in a thief's hands, so its text is worth nothing. A vote names the hash of the proposal, so the offline machine can check it with no receipt. |
| How is it sent? | A path of its own; or the outbox. | The outbox, in a client of its own so that no other write joins the request. Failover, the check of the receipt and the second opinion on a refusal are then the usual ones. |

The signer refuses an expiry that is over 8 days ahead by its own clock. Otherwise a preparer could get a signature for years, and hold a loosening of controls back until it suited.
A signed draft cannot be recalled within its 7 days. That would take a new rule.

## Details that the manual leaves out

A draft holds the bytes to be signed and the whole proposal, but no description. `draft show` works out what the bytes do,
and refuses a draft whose proposal is not the one that the vote names. What the vote would lead to today, and the guard on votes, are judged when you prepare it.

The steps for a lost writer key also mend a profile whose key is revoked, or whose HSM dies between two drafts. The rotation then takes one more draft, to revoke the new key that it has given up.
