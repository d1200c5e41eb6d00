# A session went backward after the client's machine lost power

**Found by** an independent test of leads from the manual, by a model.

**How it showed.** A member read position 11, and its machine lost power. A stale read at a node that was cut off then gave position 7, with the old value.

**Cause.** The session is the name of a file. It was renamed before each answer, and the folder was never synced.

**Fix.** A sync for each answer would cost more than the write. So a program syncs once, before its first answer, and with that a *mark*: a folder that it holds locked. At `Close` it syncs again, and removes the mark.
A program that finds a mark which nobody holds makes a linearizable read before any stale one. That read is at or past all that the dead program can have shown.

**What we got wrong first.**

- We tested a mark by taking its lock. Two programs that start together after a power cut then take each other for the mark's holder. The new test showed that at its first run. Testing now takes a shared lock.
- Only a program that raised the session made a mark. But another can show a size that the first has stored and not yet covered. Now every program that gives an answer has a mark.
- We thought of putting the machine's boot id into the mark, to tell a kill from a power cut. A volume or a share can lose its writes without a boot, so both count alike.

Where locks do not work, a program may remove a living program's mark. It syncs the folder afterwards, and the living program sees at its next visit that it needs a new mark.

**The same mistake elsewhere.** A program whose profile hung at `Close` lost its session without a trace. Its mark now stays. A profile that cannot be written at all still keeps no session, and `Close` says so.

**Tests.** `TestASessionIsInDoubtAfterAProgramThatDidNotCloseIt` and `TestAStaleReadDoesNotGoBackAfterAPowerCut`. The script `lead4-session-goes-back-after-power-cut` fails on 0.4.0, and CI runs it.

**Cost.** A command makes one or two syncs. After a program on the profile was killed, or ended without `Close`, stale reads need a majority once.
