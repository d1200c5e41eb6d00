# A hung credential_process left a dead bucket up, and the node unable to stop

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The program that gives a node its keys hung at a renewal. After 40 s the node still counted its bucket as a copy and was ready, though it gave no old receipt. SIGTERM did not end it.

**Cause.** The S3 library runs that program with no deadline, under a lock for which every request waits. So the node's look at its bucket never returned, and the last good one stood.

**Fix.** All sources of keys are asked in a goroutine of their own, which covers a file on a hung share too. Calls wait 4.5 s for an attempt, all together, and then fail with the cause. Keys that come late serve the next call.
An attempt that has hung for a minute gets a successor, so the bucket comes back without a restart.

**Rejected.** To kill the program we would have to start it ourselves, and so copy the library's rules for merging the AWS files.

**Tests.** `TestACallEndsThoughTheCredentialProcessHangs` hung on the old code. `TestKeysComeAfterASlowOrAHungAttempt` covers the way back.

**Cost.** A hung program is left running. The time before the next attempt doubles, so a day of that leaves eleven.
