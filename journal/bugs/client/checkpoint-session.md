# A checkpoint did not move the session

Found by a model's record of clients' requests under faults, checked against the promises.

**How it showed.** After `anchor` had shown position 5, a stale read on the same profile answered from position 3.

**Cause.** `Consistency` verified the certificate, but neither held it to the session nor moved the session. `Directory` did neither too.

**Fix.** Both do. The monitor's clients have the new option `NoSession`: a session would turn a node that has gone back, which is evidence,
into a node that does not answer.

**Test.** `TestEveryReadBesideAFollowerThatLags` has a row for every read of the SDK that shows a position or a part of the state. The fault
suite's checker holds checkpoints to their sessions.

**Cost.** `Directory` gives "not now" if every node in reach is behind the session.
