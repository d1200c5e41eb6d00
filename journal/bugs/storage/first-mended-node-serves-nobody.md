# The node that was mended first left the others without its rows

**Found by** the project's CI, in one run of `TestStatesDamagedInDifferentPagesMendEachOther` under the race detector. It had passed in earlier runs.

**How it showed.** Three damaged states were mending each other. One node finished. The other two found no sound copy of some rows for 15 s, gave that snapshot up, and began an older one. They were not ready after a minute.

**Cause.** From the logs and the code, the mended node had opened its new state, which has no pin. Only the search for an offer asked sources to pin, and a download that was under way did not.

**Fix.** A node that stitches rows for its own damaged state asks its sources to pin at each pass.

**Test.** `TestASourceThatIsMendedMeanwhileServesTheSameSnapshot` needed two downloads before, and needs one. The fault test is unchanged. Its failure was not reproduced on real processes, so that this was its whole cause is inferred.

**Cost.** One more request to each source in such a pass.
