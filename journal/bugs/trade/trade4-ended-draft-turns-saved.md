# A cancelled offline approval later exited 0, and named its own key as the approver

**Found by** an independent test of trade, by a model.

**Cause.** `SubmitDraft` took any approval of the event for its own, and lacked the check of the instruction's version that `Approve` has. The command then described the draft, and not the entry.

**Fix.** Both use `checkApproval`. `draft submit` describes the saved entry, so it also names the right key when another has been quicker with the same version. It now says too when the drawing is late.

**Test.** `endedDraft` and `lateDraft` in `TestWhatIsToldOfAWriteStands`, which failed before the fix.

**Cost.** One more read for an event of a drawing.
