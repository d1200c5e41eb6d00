# "Sign and file" saved a write outright

The preview said "Signing only files it". The member then lifted its demand for a second key, the clerk pressed the button, and the bill passed to another bank with nobody's approval.
The ledger was right to save it, but the clerk had agreed to less.

A write does not say whether it expects to be filed. So the console now previews such a write again as the button is pressed, and asks anew if it needs no approval any more.
That left the moment between the two calls, and we first thought that closing it would need a flag in the write, and so a rule.

That was wrong. A filing is a write of its own, which the rules take with or without a demand. The client had merely always tried the plain write first.
With `Action.ForApproval` it signs only the filing, so nothing exists that could move the bill. The console's test now lifts the demand while the request is on its way.

That fix had a bug of its own. The rules take a filing without looking at its write. So a write that one key had saved already, and that was repeated with the flag, was said to await approval for ever.
The client now reads whether the write is saved, both before and after it files. If a proved entry shows that it is, the client fetches the receipt.
