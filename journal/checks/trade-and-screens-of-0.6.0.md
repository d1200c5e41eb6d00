# The trade and the screens of 0.6.0, used as a bank would

A model that had not written the code used the commands, the gateways, the console and the verifier page of 8be3195d. The nodes were real processes on one machine, and the browser was Chromium.
It read the rules' source to choose its cases.

## What broke

Each is as it was at that commit.

| case | what was seen |
|---|---|
| A seller endorses a bill to its bank, and has a forwarder hold it. The forwarder says `return`. | The bank had a dossier with good title, and signed nothing. Yet the seller got the title back, and took delivery. A holder without the title can also void a new bill that is made out to a bank. |
| The confirmer reimburses just after the issuer. | Its plain `reimburse` is saved with no bills, even if they have gone to a third bank. So a bank that writes before it pays still pays the nominated bank a second time. The console previews the bill's move, and then says "Saved" with no warning. |
| The issuer previews a reimbursement, and the confirmer reimburses before it signs. | The issuer gets the bills, but the console's last screen does not say that it now owes the confirmer. |
| An MT707 has a field that does not begin its line, as after a spreadsheet has quoted it or a mail has joined two lines. | The amendment is saved without that term, so a halving left the cap at 105%. An MT700 with such a field 31D or 32B is refused. Bare fields that are cut inside the amount give the shorter amount. |
| The confirmer holds the locked bills, and the issuer succeeds the nominated bank. | The issuer can neither reimburse nor dispute. The confirmer keeps the bills at once, while `credit show` and the console name a day two weeks ahead. |

One smaller case: "5 PCT MORE/LESS" in field 47A is not taken for a tolerance in words, so the credit gets none.

## What held

| what was tried | what was seen |
|---|---|
| An MT700 and an MT707 were each saved in 32 ways. | But for the cases above, each gave the clean file's terms, or was refused. Line ends, byte-order marks and four layouts of printout were read. |
| A `keep` came between the preview of a reimbursement and its signature. | It was refused, and the console said why. |
| A merged bill was issued again between preview and signature. The reply was lost, and the page reloaded. | "Find out" said that the merge was refused, and no new bill existed. |
| Three files were presented in the console under dual control. The leader was killed just before the approval. | Two of the files did not approve it, and all three in another order did. There was one drawing. |
| Nineteen checks were made by both `verify` and the page, of bills that were locked, kept, reimbursed, returned or split, and of a presentation's files. | The verdicts agreed. No document passed for the other half of its split. |
| A kept bill went back to the seller, who presented it again. | It was refused as paid for. |
| A successor kept and returned bills in the leaver's name. | Each went where the manual says. The audit of all 412 entries passed. |

## Not tried

Load, an upgrade, a recovery, an HSM, and a `keep` after 14 real days. [An earlier check](trade-of-version-6.md) has the first three.
