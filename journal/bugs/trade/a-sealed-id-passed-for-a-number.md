# A search and the check of an MT700 took a sealed id for a number

[A check](../../checks/a-bank-on-a-sealed-ledger.md) found both before any release.

| what was done | what happened | the fix |
|---|---|---|
| A search named a part of a number. | It listed an unreadable document whose sealed id has those letters, since the book keeps that id in place of the number. | Only the issuer's name of such a line can match. Otherwise it counts as `unreadable`. |
| A command or the gateway named a credit by its sealed id, and gave its MT700 for the original amount. | The file's field 20 was compared with the id as typed, and rejected. | For a sealed credit the write compares the file with the opened number. A profile that cannot read that must give the amount itself. |

`TestASearchFindsNoNumberInASealedID` and `TestACreditThatIsNamedByItsSealedIDTakesOnlyItsOwnMT700` failed before.
