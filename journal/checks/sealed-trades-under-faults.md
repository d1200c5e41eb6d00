# Sealed trades under kills, pauses and cuts

`TestSealedTradesUnderFaults` in `lab/faults/rivals` has 16 traders sell sealed bills beside a clear load, on four nodes. The leader is killed, then paused, then cut off from its peers while clients still reach it. Each fault lasts until 32 sales have ended. Two clients of a member, with separate books, race for nearly every step, and each call is recorded with its final answer. `-sealed.rounds` repeats the faults, and strikes followers too.

| what the manual promises | what the record must show |
|---|---|
| No saved write is lost. | A new client finds each receipt's event at its position, and no event that had no receipt. The export passes an audit. |
| A number is issued once. | One of two rival issues is saved, of bills and of credits. There are as many bills as numbers. |
| A bill has one holder. | One of two rival transfers is saved, and the buyer at once reads that holder. |
| A cargo is paid for once. | One of two presentations and one of two honours are saved. The other credit is then refused as `already-paid`. |
| Texts come back as typed. | Numbers, customers, drawings and references match in each answer and in the history. |
| A write gives the key to those that it names. | The payer and the buyer find the bill by its number. |
| Only parties can read. | A rival's guess of the number finds nothing, and the sealed id shows no text. No entry, data file or log holds a planted text, though the search finds a clear one. |

It leaves these promises to the scenario tests, which have no load: title without a key, grants, garbage, twins, dual control, new seeds, successors, recoveries, dossiers and parcels. It does not see what a client asks a node, which is where [one leak](../bugs/trade/a-twin-check-told-rivals-the-number.md) was.

Two short runs of 160 sales and one of four rounds, with 597, found no loss and no wrong answer.
