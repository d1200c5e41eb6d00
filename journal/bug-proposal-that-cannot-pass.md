# Before version 3, a change of members can be proposed that no votes will pass (open)

**Found by** an independent test of governance, by a model.

**How it shows.** The rule for nodes is 8, and that for members 7. A removal is shown to need 7, and the leader declines every seventh vote. The rise to version 3 lapses it.

**Cause.** `propose` and `proposal` go by the old rule, and do not ask what [the leader's guard](bug-r36.md) will.

**What to try.** Refuse such a proposal when it is made. No fix has been tried.

**Test.** The script `proposal-that-cannot-pass` is expected to fail.
