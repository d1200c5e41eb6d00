# The guard counted on a voter that it had not heard

**Found by** an independent test that followed leads in the code, by a model.

**How it showed.** With one healthy voter 95 ms from the members, plain votes dropped the platform key of two voters of three, and the ledger stopped.
With the only holder of a range switched off, plain votes accepted its loss.

**Cause.** The guard took the leader's word that a node signs, and held a node that had not said what it runs for one that is not shut out.
Its survey gave far nodes only 250 ms.

**Fix.** Only a node that has answered counts, by the very check that [the leader now makes](guarded-votes-halt.md). If there is an objection and a
node was silent, the guard asks again and waits 3 s. While a node that has not retired is silent, it casts no yes for a loss, nor for a drop while a range is missing.

**Test.** `TestTheGuardDoesNotCountOnWhatANodeHasNotSaid`.

**Cost.** An objection takes 3 s longer beside a node that neither answers nor refuses. If a node is gone for good, accepting a loss takes `--anyway`.

**Left.** A retired node that is switched off is not waited for, since most never return. The leader does not judge losses: it knows only whether a node is whole.
`status` still gives far nodes 250 ms.
