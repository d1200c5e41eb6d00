# The list of credits left out drawings

**Found by** an independent test of the clients, by a model.

**How it showed.** With two drawings presented, `credit list --awaiting` told the issuer "0 listed", though its help promises credits and drawings.

**Cause.** It asked for one kind of row, and a drawing is a kind of its own.

**Fix.** `ListQuery.WithDrawings` asks for all that comes after the bills, in one page at one position. The SDK's and the gateway's `kind` mean what they did.

**Test.** `TestTheListOfCreditsHasTheDrawingsThatAwait`, on real processes.

**Cost.** None.
