# A liar's tail of many root entries held an even set up long after the liar had gone

**Found by** an independent test of [the bound on tails](core6-liar-long-tail-halts.md), by a model, with one changed node among real processes.

**How it showed.** Nobody was elected for about 1.15 s for each MiB of the rival tail. The bound allowed about a minute, and by the code over three between regions.

**Cause.** A voter disowned 256 checkpoints in each round of questions, from the end. The bound counts bytes, and about 290,000 checkpoints fit.

**Fix.** The marks of a question are spread over the whole story: the last checkpoint, then each a sixteenth farther from the end, and the first. That is about 190 marks for a full tail.
A round thus drops all but a sixteenth of what can be dropped, and five rounds are enough. A story of which the others hold nothing goes in one round. The messages are the same, so nodes of 0.5.0 answer them.

**Rejected.** Marks at equal distances need only three rounds for a full tail, but they need two for the common case, in which a few checkpoints at the end of a long tail differ.

**Tests.** `TestWritesGoOnAfterALiarsManyRootEntries` waited 3 s for 4,000 root entries on the old code, and now keeps the bound of 2 s, also when 1,000 shared ones come first.
`TestFiveRoundsOfQuestionsDropAnyStory` counts the rounds for a full tail.
