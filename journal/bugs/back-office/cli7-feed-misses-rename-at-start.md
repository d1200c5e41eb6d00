# A feed missed a rename that came as it started

**Found by** an independent test of the clients, by a model.

**How it showed.** The file was rotated while the feed waited for a node. The feed wrote on into the old file, and moved its cursor.

**Cause.** It noted the file's name only after it had opened its client.

**Fix.** It notes the name before anything that can wait.

**Test.** The tester's script failed on the old code. `TestARotationWhileAFeedStartsIsNoticed` uses the new call, and so cannot run there.

**Cost.** None.
