# A joiner ignored the clocks of members whose keys it did not know yet

**Found by** an independent test of the core with wrong clocks, by a model.

**How it showed.** Three voters were replaced by nodes whose clocks were five hours ahead. Gateways with the right time had dialled those at once, and ledger time leapt all the same.

**Cause.** A client tells its clock as it connects, and then once a minute. A joiner that had not yet reached the entry with the client's key dropped the first reading.

**Fix.** The connection keeps the reading, and counts it once the key is known (`tellClock`).

**Test.** The script `rec5-joiners-drop-members-clocks`, which fails on 0.4.0. CI runs it.

**Cost.** None.
