# One key saved the repeat of a cancelled certification

**Found by.** An independent test of the gateway, by a model.

**How it showed.** A certification was filed and cancelled. The demand was lifted, and the bill transferred. The same request then got 200.

**Cause.** The client fills in the claim, so the repeat was another write. It looked for an earlier filing only when it was about to file.

**Fix, test and cost.** [The rules now know the call](ctl5-old-gateway-saves-cancelled-presentation.md), and ask for an approval. The client then finds the cancelled instruction. The script and its control hold.

**Not chosen.** The client could search before every certification. That would fetch the bill's whole history each time.
