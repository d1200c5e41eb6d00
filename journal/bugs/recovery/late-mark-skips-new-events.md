# A late mark of a void event was taken once the new feed had passed its position

**Found by** a review of an earlier fix, by a model.

**How it showed.** A reader outlived its feed and a recovery, and ran `feed done`. The cursor moved past new events that had been handed out and not handled, so a crash would lose them.

**Cause.** [A mark is a bare position](sdk4-piped-cursor-voids-sound-events.md), so the old reader and the new one run the very same command.

**Fix.** We had thought that each mark would need its era, and every reader's script a change. But it is always safe to leave a cursor behind. When a cursor starts again after a recovery,
the feed now keeps how far the old era had got (`feed/void.go`), and a mark up to there moves nothing. The command says so and exits 0, since the new reader has done nothing wrong.

**Looked at too.** A cursor that is removed, and not replaced, had the same hole. `--exec` and files take no marks. A feed whose events were all kept goes on as before.

**Test.** `TestALateMarkOfAVoidEventThatTheNewFeedHasPassed` was the expected failure.

**Cost.** Until a later position is marked, each new run of the feed repeats those events. An operator who knows that no old reader runs can remove the file.
