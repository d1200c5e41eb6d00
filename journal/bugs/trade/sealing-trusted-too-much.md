# The first form of sealing trusted old seeds and false payees

[A review](../../checks/sealing-reviewed.md) found the first five, rereading the client found three, and trying the commands found the last five. None was released.

| what was done | what happened | the fix |
|---|---|---|
| An old backup was added after a new seed. | The old seed became the newest, so its thief opened new bills. | Each secret has the time at which it was drawn, and a profile seals only if its newest seed is the published one. Sealing under the published seed, as the review proposed, would have revived a stolen one after a recovery. |
| A carrier restated a payee falsely in a `replace`. | A second bank paid the same seller. | The paying client compares with the earlier credit's beneficiary. If it cannot read that, and the bill came from a replacement, it says `unreadable`. Voters cannot check it. |
| An honour named another payee than the bill's customer. | The same. | Voters require the holder's token, if there is one. |
| Two customers' clear bills were merged into a sealed one. | Voters compared only members. | They compare the clear ones with each other, and the carrier's client compares the rest. |
| A sealed bill was presented under a clear credit with a long customer. | The drawing could never be honoured. | The presenter's client refuses, and names the limit. |
| A filed issue was repeated after a new seed. | It had another label, and so was filed again, though it may have been cancelled. | The client looks for its instruction under each other seed. |
| A member that only reads ran `member seal` again, as one must after a recovery. | That drew a number secret, for good. | Only a profile with no seed draws one unasked. |
| A stranger checked a sealed bill's file. | The verdict was `unreadable`, but `live` was true. | It is false. |
| A presentation was repeated under its reference after the profile got the credit's key. | Without the key the reference had been hidden in another way, so there were two drawings. | A reference has one form. Without the key, only one that begins with `unsealed:` will do, and that is never sealed. |
| A profile with no seeds filed a write by its number. | The rules do not judge a filed write, so the number and customers were on the ledger in the clear. | The client files no unknown clear number of an issuer that seals. A client of 0.5.0 still can. |
| A carrier lost its number secret and its book, and issued a number again. | One bank honoured both bills. | Before a take, pledge or honour the client brings its book up to date, and says `twin`. A bank that has seen only one of them cannot tell. |
| A carrier replaced a bill whose holder it could not read. | It was `refused`, and saved after a grant. | It is `unreadable`, and not final. |
| A profile with old seeds looked for a number. | It was told that there is no such bill. | It is told `old-seeds`, as is a search by number or customer. Once it has the newest seed, a search still leaves out what it cannot read. |

The tests are `TestAnOldSeedNeverBecomesTheNewest`, `TestOneCargoIsPaidForOnceWhicheverDocumentsAreSealed`, `TestClearBillsOfTwoCustomersAreNotMergedIntoASealedOne`, `TestOneNumberIsOneBillAndOneCargoIsPaidForOnceAcrossSealing`, `TestSealedWritesUnderDualControl`, `TestAProfileWithoutSeedsNeitherDrawsTwiceNorFilesInTheClear` and `TestSealedDocumentsThroughTheGateway`.
