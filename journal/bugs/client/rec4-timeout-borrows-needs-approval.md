# A write that timed out took another write's rule, and was then called "never sent"

**Found by** an independent check of a record of clients' calls under dual control, by a model. 784 unknown results also lacked `MayBeSaved`.

**Cause.** There were three mistakes in a row. A node's "unknown" keeps the rule of the copy that it judged, and the client gave that rule to every other write that timed out meanwhile. Callers tested the rule's name alone, so a record that
needed no approval was filed. The error of the filing then took the place of the first write's.

**Fix.** Each is mended where it arose.

- What holds a write up carries no rule of the ledger's.
- `hasRule` is false for an unknown result. The one exception is a lost entry, which is always that write's own answer.
- A call of several writes runs in `asOneCall`. Each write's outcome is noted below the steps, which cannot drop it, and the call's error is weighed against all of them. Actions and changes of key get their workers only from there.
  Drafts and proposals use it too. It replaces two merges that were written by hand. `errorf` sets `MayBeSaved` on every unknown result.

**Elsewhere.** We read every use of `hasRule` and of `.Rule` in the client, the commands and the gateway. A rotation would have taken a borrowed `key-count` as its cue to revoke the old key first. We did not show that on nodes.
A call that had found its write saved, and then timed out fetching the receipt, said "not now". So did `Dossier` after its certification. Both now say "unknown".

**A wrong guess.** We first demanded a refusal for `other-approval` and `key-taken`. Nodes give both as "not now".

**Tests.** `TestAWriteThatTimesOutBorrowsNoOtherWritesRule`, which failed before the fix, `TestNoStepOfACallHidesWhatAnEarlierOneMayHaveSaved` and `TestNobodyActsOnTheRuleOfAnUnknownResult`.

**Cost.** A call that loses its nodes between two of its writes is "unknown" where it was "not now". The gateway then answers 504, and not 503.
