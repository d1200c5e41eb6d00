# Sealing and the book, used as a bank would

A model that had not written the code used the commands and the gateway of 9aada77c, on three or four node processes on one machine. It read the client's source to choose its cases.

## What broke

Each is as it was at that commit.

| case | what was seen |
|---|---|
| A carrier loses its seeds, takes a new number secret, and runs an old issue again. The seller presents that twin by its sealed id. | The bank paid for one number and one document twice, under one credit, with no warning. Its book had both bills. `bill show` gave the first bill, and said `twin` only after a search. |
| A profile that lacks a credit's key presents with `--ref`. It then gets the key, from seeds or a grant, and repeats the command. | Both runs were saved, as two drawings. |
| A profile from before `member seal` files an issue or a transfer through the gateway, with `for_approval`. | The number and the customer went on the ledger in the clear, and a rival read them in its feed of all writes. |
| A carrier replaces a bill that it cannot read. | It was refused for good. After a grant, the same command with the same version was saved. |
| A profile with old seeds searches for a customer whose bill went to the new key. | It found none, and did not say that some documents could not be read. |

One smaller case: the repeat of a filed issue after `--new-seed` files a second instruction. It stays listed after the first is approved.

## What held

| what was tried | what was seen |
|---|---|
| A paid bill was presented again: as it was, after a split, after a clear bill became a sealed one, after a succession, and after the carrier had lost its seeds. | Each was stopped as paid for. Where a profile with no seeds presented it, the bank's honour was stopped, also with `--even-if-unreadable`. |
| An issue and a replacement awaited approval across a new seed. | The checker was told to add the seeds. Each was then saved once, and the clerk's repeat got its receipt. |
| The leader was killed during a bulk issue of 6,000 sealed bills. | All were saved once, and the holder's search counted 6,000. |
| Searches ran beside a gateway on the same profile, across a grant, added seeds and a succession. | Both found the documents as soon as the profile had their keys. |
| A recovery voided an issue, a transfer and a new seed, under a running gateway. The number was then issued again under another seed. | The void bill and customer left the books, and the new bill opened. The audit of 6,278 entries passed. |
| A rival read its feed of all writes and another member's list, and the nodes' folders were searched for the numbers and customers. | Only the filing above was there. |
| A dossier was verified under a wrong number, and a parcel was opened by the wrong member. | Both failed. |
| A sealed bill was returned, sold against payment, and reimbursed. | Each went as the manual says, and the offer moved up the list of what is due once it was taken. |

## Not tried

The console in a browser, the SDK by itself, an HSM, offline drafts, an upgrade, and sustained load.
