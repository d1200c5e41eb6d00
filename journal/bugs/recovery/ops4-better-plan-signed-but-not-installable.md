# All members signed a better plan with the same new nodes, and two could not install it

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** Two members had installed a first order. They signed the better plan with no objection, and its order was then refused as a rival. The nodes stood two to two.

**Cause.** Signing took a node set to be accounted for if it was the plan's own. Installing wants the new order to follow the installed one, or to end its nodes.

**Fix.** `recover sign` applies the rule of `recover install`, and says that the members need new nodes and `--replaces`. I did not ease the installation instead:
a profile cannot know that none of the first order's nodes has run, and the same keys would then sign two histories.

**Where else I looked.** At the other checks that came only at installation. `apply` also wants the signers to own a majority of each set that a leader could have moved to,
which `recover order` did not check. The plan now checks that of [its signers](two-orders-of-one-plan.md).

**Test.** `TestABetterPlanIsSignedOnlyIfItCanBeInstalled` fails on the old code.

**Cost.** Once an order is installed in a signer's profile, a better plan needs new nodes.

**Left.** Signing sees only the profile. An order that was installed in a node alone still shows only when the next is installed there.
