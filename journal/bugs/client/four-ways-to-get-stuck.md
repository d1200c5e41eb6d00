# Four ways to get stuck

**Found by** the project's own review before 0.2.0, which only documented them.

## A lying node blocks a session (fixed)

**How it shows.** One node answers a read with a size far past the ledger's end. The session takes that size and stores it in the profile. Every later read that uses the session is "not now", at sound nodes too, until
`session/` is deleted and the program is started again. Writes are still saved. That breaks the promise that a client moves off a lying node.

**Cause.** `session.advance` believes a read's size, which comes with no certificate: [a read is one node's word](read-is-one-nodes-word.md).

**Fix.** The session now takes a size only from a certificate, a trusted node or two members' nodes: see [checked reads](../../decisions/checked-reads.md). `TestOneNodeCannotBlockASession` is a plain test.

## A retired node without `directory.json` would not start (fixed)

Since 4b91988 it [asks the others for the proof](../governance/full-disk-retiree-never-starts.md). If none answers it still refuses, and says which file to copy. It has no vote, so that breaks no promise.
`TestARetiredNodeThatLostItsProofAsksForItOrIsToldHowToStart` shows both.

## A profile whose nodes have all gone needs a seed (a limit)

It knows no address at which a node listens, so it is not connected, and is told "not now". That breaks no promise, and the manual gives the cure.
The cure had no test: `TestASeedLeadsAProfileWhoseNodesHaveAllGone` now shows both on real nodes. A [new profile](new-profile-finds-no-node.md) that began in this state was a bug, and is fixed.

## A silent confirmer keeps a credit open (a limit)

The issuer may withdraw a timely drawing only once the confirmer has refused too, since the confirmer owes the beneficiary an answer of its own. The credit cannot close while the drawing is open.
That is the documented rule, and breaks no promise. The presenter can always withdraw, and the credit then closes. `TestNoPartyEndsACreditEarlyOrKeepsItOpen` now has that case.
