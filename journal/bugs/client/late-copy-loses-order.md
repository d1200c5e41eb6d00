# A first copy that arrived late let an earlier write on a key be saved after a later one

**Found by** an independent test of the clients, by a model.

**How it showed.** A request's first copy stalled, its second was cut short, and the first then arrived. It saved the later of two writes on a key and denied the earlier,
which the client sent again and got saved: 10 rounds of 10.

**Cause.** The client guessed what a lost copy had done, and missed one whose first saved write had left the request by a denial.

**Fix.** The leader keeps the order, and the client no longer guesses: see [the account](order-guesses-end-valid-writes.md).

**Test.** The model in client/order_model_test.go. The find's script, unchanged, shows it in 0 rounds of 10, and its control in 0 of 5. The script still sets its case up: the client sends
three copies, and the write that only the late one can save is on the ledger in 5 rounds of 5, and in none of the control's. The earlier write ends as "not now".

**Cost.** None beyond that fix's.
