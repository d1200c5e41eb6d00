# A screen says only what is so

Testers who used 0.5.0 as clerks found about twenty false or hidden statements in the console, the verifier page and `status`. They were of four kinds, and each kind got one rule.

## When has a clerk seen a write's end?

The browser must keep a write until then, or she makes it again. In 0.5.0 the reminder was missing in 7 of 10 reloads on a slow link.

| the write is forgotten | | |
|---|---|---|
| when the reply arrives | This was the bug. The page may be unloading, or in a tab that nobody looks at. | no |
| when the end has been visible for a second | `document.hidden` is false during a reload, and says nothing of whether anybody is at the desk. | no |
| when the dialog closes | An Escape that was meant for "Waiting…" closes the end that came 50 ms before it. So does the Back button. | no |
| when a button or link of the end's own screen is pressed | Such a control does not exist before the end is drawn, and the focus is never on it unasked. | **chosen** |

If Escape still closed that screen, a clerk who had read it would be told that she had not. So Escape only moves the focus to "Close", from the signature onwards.
The price is that she cannot leave "Waiting…" for up to 30 s, or 90 s with a document, except by a reload.
The rule replaced a flag that eight statements set, and the second preview before a filing.

## Green

The verifier page was green for any valid receipt. The console was green for "Saved", "Active", "Honoured" and "In step", and an active bill may be pledged or sold.
We thought of keeping green on the Network page, where no bill is in sight. But a rule with an exception is harder to teach and to test. Every screenshot of the console's tests now fails on a green that is not good title.

## Silence

A screen may say "none" only of what it has read to the end, and a count says "at least" while a voter is silent.

A buyer who has taken an offer against payment is on no list of the nodes.

| option | | |
|---|---|---|
| List the bill for the buyer too | The index is stored, and a row may only leave a list that it is in. Offers taken under 0.5.0 would need a rebuilt index, or a mark that only version 6 sets. | no |
| Say that the page leaves such bills out | The buyer still misses the lapse. | no |
| The client reads each member's list of awaited bills | It works under every version. It costs one read for each member and each 1,000 awaited bills, every 3 s while the page is open. | **chosen** |

A member that has left may not read the others' lists, so its page says that those offers are missing.
A document's page reads all of its member's waiting instructions for the same reason: nodes index them by id, and not by document. If members come to have tens of thousands of either, both need an index.

## Out of sight

A dialog scrolls to its top whenever its content changes, and every outcome comes first. A footer that stays in view was the other choice, but an outcome with its warnings can be taller than a phone's window.
The verifier page has no dialog, so its verdict sticks to the top of the window.

## Forms and events

The console draws each form from `/v1/forms`, which the gateway derives from the table of events. We kept hand-written fields for the events whose inputs need a choice or an explanation,
such as a title that is a party or is blank. Deriving those too would have moved the console's wording into the API. A test fails unless every event of the gateway has been saved from the console.

The verifier page derives nothing, since it exists to be a second opinion. It is held to the table by `trade/testdata/events.json`, and refuses a history with an event that it has no rule for.

## A test that proved nothing

The first test of the reload passed on 0.5.0. It held the write and the new page back with routes that each served once. When the last such route was used up, the browser stopped intercepting, and let both
requests go together. With routes that stay, the test fails on 0.5.0. Every new test of the pages was then run against that release, which also showed that the vote's dialog was too short to hide its outcome.
