# A proposal that had just passed was listed as lapsed

Found by a model that looked for other answers made of several reads, after [list-position](../back-office/list-position.md).

**How it showed.** `Proposals` called a change of members "lapsed" if its deciding vote was saved during the call.

**Cause.** It judged the rows of one state by the roster of a later epoch.

**Fix.** It reads the roster before and after the rows, and starts again if the epoch has changed.

**Test.** `TestAProposalThatPassesWhileItIsListedIsNotCalledLapsed`.

**Cost.** One more read.
