# An honour that had been refused was saved once a vote named another successor

**Found by.** An independent test of successors at the gateway, by a model. [An earlier fix](out5-successor-same-request-draws-twice.md) caused it.

**How it showed.** A successor honoured in its own name, under a reference that the leaver had used on that credit, and got 409. After a second vote the same request got 200.

**Cause.** The denial was final, but it holds only while the signer is the successor.

**Fix.** In the signer's own name it is "not now", as `same-party` is. In the leaver's name it stays final, since that name's reference is used for good.

**Where else.** `checkApart` and `checkSuccessor` already ask whether a vote could undo their reason.

**Test.** `TestASuccessorsRepeatInItsOwnNameIsNotSavedAgain`, which demanded the final denial, now demands the other. The script and its control hold.

**Cost.** Such a call exits 3, and not 1.
