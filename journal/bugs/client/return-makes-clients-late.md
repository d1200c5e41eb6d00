# A node that came back made its own clients late

**Found by** a run of 0.5.0 on separate machines. When a region's voters started again or a cut healed, that region's writes waited up to 2.96 s.

**Cause.** The client went back to a near node as soon as that was up or named a leader, while it still lacked seconds of entries.

**Fix.** The node must first confirm a read as soon as the node in use. [The decision](../../decisions/going-back.md) has the trace and the figures.

**Test.** `TestANodeThatComesBackCostsItsClientNoTime`, and the scenario `return`, which `mixed` also plays now and then.
