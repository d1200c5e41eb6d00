# "Sign and file" saved a write outright (narrowed)

The preview said "Signing only files it". The member then lifted its demand for a second key, the clerk pressed the button, and the bill passed to another bank with nobody's approval.
The ledger was right to save it, but the clerk had agreed to less.

A write does not say whether it expects to be filed. So the console now previews such a write again as the button is pressed, and asks anew if it needs no approval any more.
That leaves the moment between the two calls. Closing that too would need a flag in the write, and so a rule.
