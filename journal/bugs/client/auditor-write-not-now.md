# An auditor's write was "not now" for ever

**Found by** an independent test of [the fix for revoked keys](../back-office/revoked-key-gives-verdict.md), on real processes, by a model.

**How it showed.** `record put` under an auditor's profile exited 3, with a command to repeat it. A script that repeats on 3 never ended. 2 runs of 2.

**Cause.** `withoutVerdict` softened every refusal of the rule `forbidden`, also the SDK's own, which is final.

**Fix.** Only a node's answer is softened.

**Test.** `TestWholeTradeLeavesNoContentOnNodes` wants exit 1 for that write, and failed with the bug.

**Cost.** None.
