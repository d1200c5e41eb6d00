# Two tests rested on chance

**Found by** a model that read them. Neither is known to have failed.

**A removed leader's receipts.** `TestBug18…` wanted all of the leader's entries committed at the moment that it stopped leading. But a leader that leaves does not wait for that, and the last signatures only just beat the heir's request for votes.
With the heir 4.9 ms away and not 5, and a write every 0.5 ms, 4 entries were uncommitted. In 5 of 18 such variants some were, and in each the old leader committed them within 1.4 ms, as a follower.

The test now has three distances. With a far heir it makes the old demand, with a wide margin. With the others, one of which loses the race, it allows one round trip. In all it now also wants the committed entries to be the leader's own.

**A volume that hangs on an idle node.** `TestAnIdleNodeShows…` slept 6 s, of which the node needs 4, and then asked once. It now waits until the node's read has hung, and wants the report 2 s later. It asks again only if the node names a stall of the machine, which hides the read.
The 6 s are checked on a simulated clock, by `TestAVolumeThatHangsIsOverdueWithinSixSeconds`. The first fails if the report is left out, and the second if the node tries its volumes half as often.

An independent check found that form looser: a node that tried its volumes every 10 s passed. The first try must now come within 4 s, so the 6 s hold on real processes too.
It judged `TestBug18…` mixed: stricter on the root, with 10 ms of grace in the original case. [A later review](../../checks/fault-tests-reviewed.md#since-0b8f03c) took that away again.

**Cost.** None.
