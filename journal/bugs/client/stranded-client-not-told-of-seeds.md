# A client whose nodes had all retired named no remedy

**Found by** an independent check of 0.4.0, by a model.

**How it showed.** It said only that no leader was in reach.

**Cause.** It cannot tell retired nodes from ones that are down, and its error spoke only of the second case.

**Fix.** When none of its nodes answers, the error adds that `seeds` in `profile.json` helps if they have been replaced. Reads and writes share that message.

**Test.** `TestWhatAClientIsToldWhoseNodesHaveAllRetired` fails on the old code.

**Cost.** None.
