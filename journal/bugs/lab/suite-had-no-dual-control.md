# The fault suite sent no write under dual control, and no offer

**Found by.** Independent records of 0.4.0, by models. They showed wrong outcomes that the project's own suite had passed over.

**Cause.** The suite's clients wrote records, transfers and credits. Nothing was filed, approved or cancelled, nothing lapsed, and only records went through a gateway.

**Fix.** Two new scenarios, `sales` and `mixed-sales`. The old ones are as they were. Each request to a gateway names every write that could fulfil it, so its answer is held to the ledger like that of the SDK.
Some answers speak of another write than their own: "awaits approval" of the filing, "cancelled" of the offer, and a read that shows a lapse of the take. The record keeps those as claims.
The judge also keeps its own account of the demand for approval, and of each offer's last moment.

A second reader saw that a false refusal could pass. So an offer must now end as saved unless it was cancelled, and a take may fail only on the lapse of a short offer.

A cancellation claims only that the offer is not saved *later*. A copy from a gateway that has died may have been saved just before the filing, while the demand was lifted.

**Test.** `TestSalesUnderDualControl`. With the nodes and gateways of ca586779, the same 8 s broke `refused-absent` 21 times: cancelled offers were saved by a repeat.
That run did not show a take after a lapse that had been read. `TestOffersAndApprovals` shows each new check failing on a doctored record.

**Cost.** About 15 s for each run of the suite.
