# "Refused" was not always final

**Found by** the project's own review. An independent test by a model then saw 37 of 84,797 repeats change their answer across a rise of `apply`.

**Cause.** Version 1 refused writes that version 2 saves, and every version refused an op that it did not know. The test that tries every order of events was told not to look across the rise.

**Fix.** With that exception removed, the test showed seven kinds: five of a member that has left, a second refusal of a drawing, and its return by the issuer.
Under version 1 those are now "not now", as is an unknown op. What is saved has not changed, and the pinned digest of version 1 is the same.
Version 3 saves nothing that version 2 refuses: its one new form of write has a new op, which 0.2.0 answers with "not now".

**Tests.** `TestEverySequenceOfEvents` and `TestRulesAgreeWithNaiveTwin` now hold refusals across the rise; `TestMalformedWritesAreRefused`.

**Cost.** Under version 1 some of those "not now" never lift. What a leader of an earlier release has called refused cannot be taken back.

**A wrong turn.** The first attempt changed the pinned digest, though no saved write differed: the random run draws once for each refusal so far. It now counts what waits for version 2 among those, as before.
