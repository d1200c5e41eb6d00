# A log that was put back while the node ran was displaced by an empty file

**Found by** an independent test of the operator's tools, by a model. It is a hole in [the fix for a displaced base](log-put-back-stays-halted.md).

**How it showed.** On a majority the log was moved away, and moved back while the node ran. At its stop the node took the true log for a stranger, and put an empty one in its place. The ledger stayed halted.

**Cause.** After a clean stop the base needs no frame. So a folder with no log at all passed for intact, and got a new one.

**Fix.** A base with no log file is left as it is until something must be written, like a damaged log. It keeps its stamp, since the counter judges that.

**Test.** `TestALogThatIsPutBackWhileTheLedgerIsOpenStays`, seen to fail without the fix.

**Cost.** None.
