# An amendment ignored its currency, and a tolerance in words

| what was done | what happened | the fix |
|---|---|---|
| An MT707 added JPY 148,230 to a credit of USD 148,230, with `--original-from`. | It was saved, and doubled the cap. Only the number of the original amount reached the check. | `client.Amount` carries the currency, and another is refused. With a typed `--original` the currency is not known. |
| An MT707 stated a tolerance in field 47B. | It was saved, and the cap stayed. The words had been found, but only an MT700 was held to them. | The tolerance must be given, as for an MT700. |

`TestACreditCannotContradictItsMessages` and `TestAnAmendmentIsHeldToItsMessage` failed without these.

## Still open: a restated MT700 passes for the original

An MT700 may amend a credit, and has its number. A clerk who then gives that newest message as `--original-from` counts in shares of the wrong amount.
After a doubling, a drawing of the whole new amount counted as half, and the cap had room for a second. An honour that is checked against the same file agrees.

Only the issuer has the salt that ties a file to the issue, and a copy with other line ends would fail that test. So there is no small fix, and it is the known issue `restated-mt700-passes-for-original`.
