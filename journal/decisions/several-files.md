# A presentation of several files

## The problem

A presentation is an invoice, a packing list, a certificate and more, but a write holds one commitment. A second `--file` was dropped, and a zip of them all can be checked only whole.
An insurer or a customs office should be able to check its one file, offline, without seeing the invoice.

## Options

| option | why not |
|---|---|
| A list of commitments in the write | It changes the rules, tells every member how many files there are, and makes each voter carry them. |
| A `note` for each file | They are not saved together, nor approved together, and the drawing does not name them. |
| Commit to a manifest, which is a file of checksums | It needs no new format. But a third file must travel, and its reader can test guesses at the invoice. |
| A Merkle tree, with a receipt for each file | The receipt is smaller, but 100 files cost only 6,400 bytes as a list. A tree needs many receipts for one entry, and all code that keeps receipts assumes one. |
| A new field in the receipt | Everything that keeps, merges or strips a salt would need to learn of it. |

## Chosen

Each file gets its usual salt and commitment, and the write commits to the sorted list of those. The receipt's `salt` holds the pairs. No rule, entry or receipt format changes, and it works under every version of the rules.
A verifier of 0.5.0 takes the receipt, and says that it cannot compare the file. Sorting makes a repeat the same write in any order. Zeroing a salt hides that file from whoever gets the receipt.

In Go the files become one `Document`, so filing, approval, drafts and repeats did not change.

Only a presentation may commit to a list, and verifiers enforce that. Otherwise a carrier could issue one bill for two documents, and show each buyer another.
