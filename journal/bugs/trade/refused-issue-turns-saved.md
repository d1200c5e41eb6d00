# A refused issue turns into "saved" once the bill has been issued with --blank

**Found by** an independent test of the fix of [saved-issue-still-refused](saved-issue-still-refused.md), by a model.

**How it shows.** An issue whose file names an endorsee and no member is refused. Somebody issues the same file to the same holder with `--blank`. The first
call, repeated in bulk, by the SDK or by the gateway, now gets that receipt, which shows the bill as blank. Nothing is saved anew. It showed for 454 of 11,549 refused lines.

**Cause.** 0.2.0 issued some such files to bearer with no flag, and the repeat of that must get its receipt. Its write is byte for byte that of `--blank`.

**Why it stayed in 0.3.0.** The write records neither the flag nor the client's release, so the two cannot be told apart. To refuse both would call a live bearer bill "refused", which is worse.
Refusing only where no release could have issued the file would need a copy of each release's reader, and would leave the other files as they are. That was not tried.

**Fix.** An issue that lacks its title is [always refused](../../decisions/plainly-given.md), with an error that names the flags. The repeat of a bearer issue gives `--blank`, and gets its receipt.

**Test.** `TestAnIssueThatLacksItsTitleStaysRefused`.
