# Three ways to a wrong share through a SWIFT message

A [check of the trade](../../checks/trade-of-version-6.md) found these. No voter sees a message, so each fix is in the SDK, which the commands and the gateway go through.
A repeat of a write that is saved still gets its receipt.

| what happened | the fix | the test that failed without it |
|---|---|---|
| An MT700 that had doubled a credit passed for `--original-from`. A drawing of the whole new amount counted as half, and the cap had room for a second. | The issuer tests the file against the issue's commitment. Others lack the salt, so they may use the file only until an amendment has been proposed. | `TestARestatedCreditIsNotPaidTwice` |
| `--percent 1100` passed for an MT707's increase of USD 1,000, since a percentage travelled as an amount out of 100. | `client.Amount` says that it is a percentage, which is refused beside a message with an amount. | `TestAPercentageIsNotAddedToMoney` |
| One MT707 raised a cap twice, when the clerk typed the twice-raised amount. | It is refused if an amendment with its commitment has taken effect, or if its field 26E is no higher than the number of files proposed up to the last one that did. | `TestAnMT707IsAppliedOnce` |

## Not chosen

- Comparing the MT700's expiry and tolerance with the issue's. A restatement may change the amount alone.
- Passing an MT700 where no amendment has moved the cap. A larger amount with a smaller tolerance gives the same cap.
- Counting every proposal against field 26E. A rejected MT707 could then not be proposed again.

## What a client still cannot see

The ledger holds neither an amount nor field 26E. So another member's client takes a restated MT700 that the issuer has not yet proposed, as it takes a wrong `--original`.
A copy of an MT707 with other bytes passes if it has no readable field 26E, or if that number runs ahead of the ledger's amendments.
Where the ledger has more amendments than the bank has numbered, a new MT707 is refused, and the bank amends with another file.
