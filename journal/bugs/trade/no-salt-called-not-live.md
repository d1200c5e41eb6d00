# `bill show --file` exited 1 for the live document if the receipt had no salt

**Found by.** An independent test of the commands, by a model.

**How it showed.** A receipt that was fetched by position gave the status of a changed document.

**Cause.** `CheckBill` called every failure of the comparison "refused".

**Fix.** A true receipt that offers nothing to compare with is a wrong call, in the SDK, the gateway and the commands.

**Test.** `TestWhatAnExportCannotTellIsNoVerdict`.

**Cost.** The exit status is 2, not 1.
