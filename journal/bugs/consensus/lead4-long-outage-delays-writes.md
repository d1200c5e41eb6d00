# Writes waited 5 s after an outage of two days

**Found by** an independent test of 0.4.0 on real nodes, by a model.

**Cause.** After a pause of over a day the leader waited on purpose, for at least 5 s, in case most clocks were wrong. That rule is older than the check against the members' clocks.

**Fix.** The least wait is now the second in which members connect, as after a shorter outage. The wait still grows with the square of the pause, and reaches 2 s at about two weeks.
Up to two months it is cut to that second if most of the members that have told the time, and at least two, agree with most voters.

**Ways not taken.** One member's agreement would have served the find's story, but no one member may hasten a leap. Dating writes by the old time during the wait would let expired credits be used.

**Tests.** `TestTheFirstWriteAfterALongOutageIsInTime`, and `TestMembersDoNotEndTheWaitForALeap` for the other side. The find's write waited 5.0 s, and now waits 0.9 s.

**Cost.** Suppose that most voters start one day to three weeks ahead, and a lone member writes. The clocks had 5 s to be set right, and now have 1 to 4 s.

**What is left** (`weeks-off-delay-writes`). Writes still wait after two weeks if fewer than two members tell the time, and after two months in any case.
One bad time server can reach the members too, and from there on the wait is long enough for an operator to act in.
