# One fast voter and two fast members moved ledger time five hours ahead

**Found by** an independent test of [the second attempt at a slow voter](slow-voter-backdates-odd-set.md), by a model. That attempt caused it, so no release had it.

**How it showed.** Of three voters one was down, and one had restarted five hours fast. Two members had told the same wrong time, in a jump of all clocks or from two ended commands. Ledger time leapt, and a live offer was refused as lapsed.

**Cause.** Members could bear out the later of two voters' clocks. Their readings are believed at once, and count for ten minutes, so they outweighed a voter that had seen the jump.

**Fix.** Undone. The members' clocks again move no date ahead.

**Not chosen.** To let them bear out only the earlier middle clock would still let two fast voters of five leap, with three members.

**Test.** `TestOneFastVoterAndTwoFastMembersMoveNoLedgerTime`, which fails with the attempt. The find's script now holds, with its control.

**Cost.** `slow-voter-backdates-odd-set` is open again in full, and its two cases with members are expected failures.
