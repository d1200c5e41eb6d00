# A plan that replaced an order passed over the disk that it was made for

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** Members installed an order from a stale export, found a better disk, and planned again with `--replaces`. Ten saved writes stayed void, and signers were told that the base held everything.

**Cause.** An earlier fix taught the pool to pass over what an installed order has made void. Planner and signer applied that to the very order which was being replaced. 0.4.0 refused such a plan.

**Fix.** Both now open their pools under the lineage from before that order. A signer still uses the replaced order to verify files that rest on it, such as its own `network.json`, so that these count as losses.

**What stays.** A planner that pools a receipt or an export from under the replaced order is refused, by the code, as one with `--genesis` is.

**Test.** `TestAnOrderThatIsBeingReplacedMakesNothingVoid` failed on the old code.

**Cost.** None.
