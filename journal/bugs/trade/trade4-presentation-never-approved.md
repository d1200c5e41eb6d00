# No presentation with a bill could be approved

**Found by.** An independent test of trade on the real programs of 0.4.0, by a model.

**How it showed.** Under the manual's own set-up, a clerk filed a presentation and the checker was told "no key of bank1 has filed this write", at every try.
A bank under dual control could not draw on a credit.

**Cause.** `present` raised each bill's version inside the step's own event, to store the result in the drawing. `useApproval` ran afterwards and hashed that
event, so it looked for the instruction whose bills are one version further on. The tests had checked that a presentation needs approval, and had never given one.

**Fix.** `present` raises a copy, and no rule changes the event. That changes which writes are saved, so it holds from version 5 of `apply`.
`trade/version4.go` keeps the old look-up, by name, for entries of version 4. Under that version the leader answers every such approval with `apply-version`,
and the instruction can be approved once version 5 is in force. It cannot be saved sooner, since nodes and audits of 0.4.0 would refuse the entry.

Before the change, `TestVersion4OfTheRulesIsFrozen` was given a digest of 100,000 random writes under changing controls, from the code of 0.4.0.
The older digests drew no event of version 4.

**Where else.** No other rule in `trade` assigns to the event. The story in `TestEveryEventUnderDualControl` has every event, and fails if a new one is missing.

**Test.** `TestLawsOfDualControl` and `TestPresentationFiledUnderVersion4IsApprovedUnderVersion5`, which fail on the old code. `TestEveryEventUnderDualControl`
files, cancels, renews and approves each event through the SDK, the command and the gateway. The console's tests run a whole credit under dual control in a browser.

**Cost.** An existing ledger must vote in version 5 before such a member can draw.
