# An independent test of the fixes to dual control, access, the log of writes and sessions

A model that wrote none of the code tested commit dcf1e164, on the unchanged programs. No confirmed write was lost.

## Finds

Each has a script, showed in two runs of two, and holds with its trigger left out.

1. `ctl5-dead-hsm-blocks-offline-rotation`. If the governance key is offline and the HSM dies between a rotation's drafts, that profile can draft no rotation or revocation. The old key stays live. The client connects with the dead pending key. 0.4.0 has it too.
2. `ctl5-preview-promises-filing-on-old-leader`. While the leader runs 0.4.0, a new gateway's preview says that a surrender needs approval. The write then saves it under one key. This is new.
3. `ctl5-log-in-unlistable-folder-stops-writes`. With an empty log in a folder that the gateway may not list, as after a rotation, every write gets 503. This is new.
4. `ctl5-revoked-profile-cannot-prepare`. The manual's way out for a member with no writer key fails if the profile still has a revoked key's file. 0.4.0 had no way out at all.
5. `ctl5-old-gateway-saves-cancelled-presentation`. Under version 5, a gateway of 0.4.0 saves the retry of a cancelled presentation once the bill has changed and the demand is lifted. 0.4.0 has it too.

## What held

- All 16 scripts of the fixed bugs hold.
- On a ledger that 0.4.0 began, with new nodes, old and new gateways both filed surrenders and kept a cancelled transfer cancelled, before and after the vote.
- A presentation that was filed under 0.4.0 got `apply-version` before the vote, and was approved after it.
- An offline rotation works when the only writer key is deleted, also if it had limits, or when its token is gone before the rotation begins.
- A log that the gateway may only write works, though it gets blank lines.
- Twelve ordinary commands left no mark in the session. Nor did a feed or a gateway that got SIGINT or SIGTERM.

## Load

`ctl5-record` ran twice for 70 s, on four voters that 0.4.0 founded, with the vote for version 5 halfway. There were 59,308 calls on 10,054 bills.
Repeats, approvals and cancellations raced while a demand came and went. Nodes were killed four times, paused four times and cut off three times. Gateways were killed six times, and logs rotated five times.
Every answer that was checked fitted the final ledger, no cancelled write was saved, every saved or filed write was in the log, no session went back, and both audits passed. The checker was not tried on planted faults.

In the first run eight calls took over 2 s, and up to 11.4 s. The cut went by port numbers, so it could also hit the driver's own calls. The second run spared those and took the faults in turn, and its longest call took 0.5 s.
It had fewer faults, so the cause is likely but not proved. These runs do not establish the bound of 2 s.

## Tests that the fixes changed

These were read, and not run.

- `TestGivingUpTheProtectionMustBeSaid` is stricter. It had asserted the bug.
- The test of proposals in `protection_test.go` is as strict, and now also fails if the field is absent. The console's tests only gained assertions.
- The gateway's test of dual control uses a pledge in place of a surrender, since the demand now covers surrenders. It is as strict.
- `TestUsedVersionIsFoundInLogarithmicTime` wants exactly two reads in place of one. That is looser by the look-up that the fix adds, and it does not check which row that is.
- The explorer's state now answers "absent" for instructions. No assertion changed.
- `TestNamedTokensComeAndGoWhileInUse` moved, and keeps every assertion.
- The two tests of a hung or paused session, the test of an offline key, and the scenario helpers are as strict.
- `TestOnlyAReadThatSawEveryVoteInTimeCallsAProposalLapsed` gained a case, and expects a lapse only once an entry is dated past it, as the fix intends.
- `TestMembersThatReachOnlyTheirOwnNodesHoldLedgerTime` keeps its assertions, but 38f08a20 lets its nodes campaign freely. That changes a fault test's scenario, and whether it is as strict was not settled.
- The changes to expected failures in d1ce7512 were not reviewed.

## Leads

- A command that dies of a closed pipe, or a feed that gets SIGHUP, leaves a mark. After the closed pipe, a stale read without a majority failed. After a killed feed, so did `export` and `anchor`. The error names the cure.
- By the code, once the profile has the dead key, an online `rotate --hsm none` revokes the good key and succeeds, though the manual says that it gives up the failed one.
- By the code, a stall of the log's disk of over 2 s drops the second lines of writes that were saved.
- By the code, the preview of a certification skips the search for an earlier filing.
- A running program never looks again for abandoned marks, which may matter for a profile on a share.
- The console and recovered ledgers were not tried. The two fixes to protection were only read and run through their own scripts, and were not tried under version 4.
