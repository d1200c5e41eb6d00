# Two runbooks left a member without its key for sealing

**Symptom.** On a sealed ledger, a member that followed the manual's steps for a new governance key could neither issue a bill nor be given one.

**Cause.** A vote for new keys withdraws the member's reading key, since a thief may have published it. Only `sealing.md` said to run `member seal` again. The recovery's runbook lacked that step too.
The pages' shell blocks wrote only records after those steps, so they still passed once new ledgers were sealed by default.

**Fix.** Both runbooks now have the step.

**Test.** `TestShellBlocksRun/docs/operations.md` issues a bill to the member afterwards, and fails without the step. The recovery's step is run, but no block depends on it.
