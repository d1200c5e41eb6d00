# A follower made another member's node say "not now" of writes that were saved

**Found by** an independent test with a dishonest member, by a model. Of ten transfers, three to five were called "not now" and saved.

**Cause.** The entry node took verdicts from any peer. A node that had led once knew how far the ids of the copies had counted, and answered before the leader did.

**Fix.** `Desk.Hear` takes the sender's name, and ignores verdicts and excerpts from any node but the one that it forwards to. Every copy in flight was sent to that node, since a change of it gives them all up.

**What remains.** The node that is sent a copy can still say "not now" of it falsely, and pass it on later. That is the leader or, during an election, the candidate that the entry node supports. No proof can stand behind a "not now", since that node holds the signed request.

**Test.** `TestOnlyTheNodeThatWasSentACopyMayJudgeIt`, which fails with the check of the sender taken out.

**Cost.** An excerpt that arrives after its leader has been replaced is dropped, so a node that trails answers those writes from its own ledger, later.
