# A successor's repeat was called refused, and then saved by its approval

**Found by** an independent test of the fixes to writes' outcomes, by a model. The repeat was filed just before the vote on the succession. After the vote the same request was refused, but the checker's approval drew a second time.

**Cause.** Only the client's `Do` looked for the leaver's reference, and an approval does not pass through it.

**Fix and cost.** [The rules now deny the repeat](sdk5-successor-repeat-draws-twice.md), however it is sent. A leader of 0.4.0 would still save the approval.

**Test.** This find's script among the fixed ones, which the tester saw fail before that change.
