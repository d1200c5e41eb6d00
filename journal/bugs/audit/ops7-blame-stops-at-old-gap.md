# `blame` named nobody if its search met an old accepted loss

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Both exports held a fork whole, but lacked 32 entries far before it. `blame` exited 3.

**Cause.** It finds a term's first root entry by halves, and any probe in a gap ended the search.

**Fix.** The search steps over gaps. A gap is trouble only if it lies just before the entry that was found, where it may hide an earlier one.

**Test.** `TestBlameSearchesPastAnOldLoss` failed on the old code.

**Cost.** None.
