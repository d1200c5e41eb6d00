# A feed to a file is refused after a recovery that lost nothing

**Found by** an independent test of the clients, by a model.

**Promise.** docs/back-office.md: with a cursor of 0.4.0, only a piped feed is refused.

**What happens.** `feed --json --cursor C > file` exits 1, and says to undo sound events. A second run exits 0.

**Cause.** Commit ac5bd5a2 dropped `r.settles = true` from `Reader.Output`. Nothing sets that field now.

**Fix.** `Reader.Output` sets that field again. It costs nothing, and has had no second tester.

**Test.** `TestAFeedToAFileGoesOnWithTheCursorOfAnEarlierRelease`.
