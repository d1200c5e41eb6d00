# One member's fast clocks moved ledger time ahead while another voter was down

**Found by** an independent test of [the fix for a slow voter](title5-one-slow-voter-backdates-after-restart.md), by a model. That fix caused it, so no release had it.

**How it showed.** One of three members had a voter and a gateway that were five hours fast. When a second voter was killed, ledger time leapt for good.

**Cause.** Of two members' clocks the later is their median. That was safe while it could only hold time back, and the fix let it move time ahead.

**Fix.** We undid that half of the fix, since a leap is worse than the lag that it cured. So `slow-voter-backdates-odd-set` was open with members too.
[A later attempt](slow-voter-backdates-odd-set.md) counted each member's own clock, and was undone too.

**Test.** `TestOneMembersFastVoterAndClientMoveNoLedgerTime`, which failed before.

**Cost.** That open bug.
