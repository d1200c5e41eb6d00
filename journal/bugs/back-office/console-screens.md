# The verifier page and the console said things that were not so

Found by an independent test of both in Chromium, by a model, on 0.2.0. Each test named here failed before its fix.

## The verifier page

**A verdict outlived its file.** A bill was changed, saved under the same name and chosen or dropped again, and the page still said
that it matched. Chromium fires no `change` when an input is given the path that it holds. Each slot now keeps the file itself and
empties its input, so every choice is a change. The page also reads one byte of each file twice a second. A browser refuses that once
the file has changed, and the page then withdraws its verdict and names the file. A browser goes by the time of the last change, so an
edit that restores that time is seen only when the file is chosen again.

**A changed salt was blamed on the document.** A commitment cannot tell the two apart. The page now names both, in the command's words.

**A receipt with no salt** made the page ask for the document, and then drop all that the receipt proved. It now says that the salt is
lacking, and keeps what is proved. "Not proved", for want of a consistency proof, is no longer coloured as invalid: the command exits 2.

The tests are in web/verifier/test/page.test.ts. The test of all vectors now expects "What is proved" beside `not-compared` too.

## The console

| it showed | cause | now |
|---|---|---|
| On a quiet ledger an expired credit was not marked, nor by `credit show`. | The SDK went by the time of the last entry. | It goes by the leader's clock, as it did for proposals. With no leader it takes the earliest clock in reach. |
| An expired credit was a green "Open" in the lists. | A list's items did not say. | They have `expired`, and the page shows the expiry. It stays on the advising bank's list, since the rules still allow the advice, and says that nothing is awaited. |
| Disputed and reimbursed drawings read "Honoured", and one bank's refusal "Refused". | The page left out the three lists of banks. | It names them, and says when the issuer has yet to answer. |
| "8 of the 7 yes votes needed", or "among them 1 insurer" when none had voted. | The tally knew only the count. | An open proposal has `lacks`, which the SDK works out, and the page names who is lacking. |
| A stuck change of nodes was under "Decided". | Progress was fetched only for open proposals. | Passed ones have a list of their own. They, and applied ones that retire a node, show their progress. |
| Accepting a cancellation read "accept the amendment". | One op does both, and its entry does not say which. | The description names both, in the commands too. |
| "Awaiting" did not say what, or in whose name. | | It does. |
| A changed token left an error on every page. | Only the first call looked for 401. | Any 401 leads to the sign-in. |
| A refused vote was offered again as safe. | Every failure was. | Only one that is not final is. |
| A vote by another member took the focus. | The redraw replaced the button. | The focus returns to the same control of the same proposal. |

The tests are web/console/test/standing.test.ts, the last of console.test.ts, and `TestACreditExpiresOnAQuietLedger`.

**Cost.** `expired` can now change while the position stays the same. The descriptions of `accept` and `reject` have new words, so the
two Go tests that spell them out changed. The page of proposals makes one more request.
