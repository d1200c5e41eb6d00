# Two answers about a replacement misled the carrier

| what was done | what happened | the fix |
|---|---|---|
| A checker approved a `replace` with `--file` and `--receipt`. | `verify` said that the true document had changed. The client salts any file for the action's id, here the instruction's. Other events overwrite that salt, and a replacement did not. | The receipt has the salt of its only new bill, or none. So `--receipt` now also serves a switch or a merge. |
| The carrier ran the issue of a replaced bill again. | It said "Already saved", with no word that the document was void. Only the state `void` counted. | A replaced bill is answered as a void one is. |

`TestABillStaysWithItsCreditThroughReimbursementAndSplit` and `TestAReplacementDoesWhatItsRequestsList` failed without these.
