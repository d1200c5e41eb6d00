# The changelog left out changes that break a program

**Found by.** An independent review of the fixes on the real programs, by a model.

**How it showed.** The gateway refused `""` and `null` in more fields than the table named. The table lacked the drawings in a list of
credits, and said too much of voided documents.

**Cause.** It was written from the journal's summaries, and not from the code.

**Fix.** The rows are corrected, and point to the manual.

**Test.** The find's script.

**Cost.** None.
