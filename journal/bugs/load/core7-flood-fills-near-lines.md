# One member's flood held up all others where near voters had lines of 100 Mbit/s

**Found by** an independent test of the core, by a model, with twelve voters in network namespaces on one bridge.

**How it showed.** One member kept 50,000 small records submitted. With no fault, the new writes of two others took up to 5.3 s for as long as that lasted.

**Cause.** Admission lets all members together have 40,000 more uncommitted writes for each second that the oldest has waited, so that a slow disk does not lower the rate.
It could not tell a slow disk from a full line. The leader sends eleven copies through one line, which carried far fewer writes than that, so each delay let more of the flood in.
Long links report their room. Short ones have no rate limit, and counted as unlimited.

**Fix.** A follower acknowledges what it has received apart from what it has synced, and that tells the two cases apart.
The short links count as full once a majority lacks more than it has lately received in 100 ms, plus 128 KiB (`consensus/flow.go`).
Admission then treats the log as late: no allowance for delay, 256 writes for each member, and one batch of old writes at a time.
On a wide line the bound doubles with each round of acknowledgements.

**Options not taken.**
- Reporting no room, as long links do, turns the quiet members away along with the flood.
- Dropping the allowance whenever commits are late holds back the peak rate on slow disks.

**Two traps.** A line that stays full lengthens the pings, so a near follower comes to seem far. The link's own measure ignores busy moments, so the leader asks it too.
But a long link also begins as a short one, so its word counts only for a follower that has seemed near in this term.

**Where else.** Old writes had an allowance of their own, which now ends too. The leader's window had [the same blind spot](../consensus/core7-leaders-resign-in-turn.md).

**Tests.** `TestTheDelayThatAFloodCausesInShortLinksLetsNoMoreOfItIn` checks admission, and `TestALongTailOnShortLinksCostsNoElection` the signal.
The first cannot be built on the old code, which had no such signal. On real nodes the worst wait fell from 5.3 s to 0.8 s.

**Cost.** After a pause, a burst needs a few rounds of acknowledgements to reach the line's rate. The top rate on wide lines was not measured again.
On six cores of a crowded machine, `full-link` waited 11.6 and 11.2 s before, and 11.5 s after. `peak-backlog` waited 10.8 and 19.8 s before, and 11.1 s after, so a small loss would not show.
A first version, which took any link's word that it was short and bounded a laggard's reads, waited 19.1 and 15.4 s.
