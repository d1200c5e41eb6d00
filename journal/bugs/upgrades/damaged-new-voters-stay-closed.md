# Damaged voters of a recovery cannot learn that their release is accepted

This bug is open.

**Found by** an independent test of the fixes to recovery, by a model.

**How it shows.** 0.4.0 made the cards and installed the order. Two of four new voters then got one wrong bit each, and all were first started on 0.5.0, which the ledger accepts. The two waited as not admitted, and nothing committed.

**Cause.** An order lists only the releases on the cards. A voter learns of others [by replaying its ledger](recovered-node-opens-too-soon.md), which the damage stops. The sound voters can prove the list only after a commit, and that needs a damaged one.

**A failed attempt.** I let a voter open its folder if it cannot replay it, as it did before that fix. The two then stayed at opening their stores, and had no links to the sound voters. So undoing that fix would not help.

**Rejected.** The roster just before the damage may accept a release that the members have withdrawn since.

**What a fix takes.** The sound voters must prove the old ledger's last directory against the order's base. That is a new message.

**Test.** The script `damaged-new-voters-stay-closed` is expected to fail.
