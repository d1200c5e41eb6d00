# A preview said "refused" of a presentation that was only "not now"

**Found by** an independent test of trade, by a model.

**Cause.** A preview stopped the action at its first write, and judged that write afterwards. So it never ran the code that softens the refusal of a write whose blanks the client has filled.

**Fix.** In a preview, `Write` gives the dry run's denial as a node would, and the action goes on from there. There is no second copy of that logic.

**Elsewhere.** The same change mends an event of a drawing that the client has picked, whose preview was "refused" where the write is a wrong call.

**Test.** `previewedRefusals` in `TestWhatIsToldOfAWriteStands` has both cases, and failed before the fix.

**Cost.** Such a preview reads its rows twice.
