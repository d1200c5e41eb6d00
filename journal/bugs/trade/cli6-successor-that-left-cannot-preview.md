# A successor that had left could not preview or file the events of its drawings

**Found by.** An independent test of the gateway and the console, by a model. [An earlier fix](out5-successor-same-request-draws-twice.md) caused it.

**How it showed.** Previews and steps got 503 for ever, so the console showed only an error. A filed honour got 504 at each repeat.

**Cause.** The client previews by running the rules, which read a predecessor's references. Nodes let a member that has left read only its own.

**Fix.** It may read every row that the rules read for its writes. That adds its predecessors' references, and its own filings.

**Test.** `TestASuccessorThatHasLeftPreviewsItsDrawings`, on real nodes. The find's script failed on the old code, and now holds with its control.

**Cost.** None.
