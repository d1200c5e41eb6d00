# An amendment ignored its currency, and a tolerance in words

| what was done | what happened | the fix |
|---|---|---|
| An MT707 added JPY 148,230 to a credit of USD 148,230, with `--original-from`. | It was saved, and doubled the cap. Only the number of the original amount reached the check. | `client.Amount` carries the currency, and another is refused. With a typed `--original` the currency is not known. |
| An MT707 stated a tolerance in field 47B. | It was saved, and the cap stayed. The words had been found, but only an MT700 was held to them. | The tolerance must be given, as for an MT700. |

`TestACreditCannotContradictItsMessages` and `TestAnAmendmentIsHeldToItsMessage` failed without these.
